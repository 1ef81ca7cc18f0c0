// The dashboard's API. The types mirror control.Overview and client.HistoryComparison.

/**
 * @typedef {{rate: number, p50: number, p99: number}} Latency
 * @typedef {{lagging_allocations: number, joining_allocations: number, missing_fragments: number}} Backlog
 * @typedef {Backlog & {paused: boolean, estimated_seconds: number | null, nodes: (Backlog & {node: string})[]}} Repair
 * @typedef {{name: string, address: string, failure_domain: string, state?: string, capacity_bytes: number, used_bytes: number,
 *   available_bytes: number, allocations: number, incoming_groups: number, write_latency: Latency, has_finding?: boolean}} StorageNode
 * @typedef {{name: string, files: number, bytes: number, retained_bytes: number, stored_bytes: number}} AllocationUsage
 * @typedef {"healthy" | "degraded" | "unavailable"} Health
 * @typedef {{kind: string, severity: Health, subject: string, description: string, next_step: string}} Finding
 * @typedef {{name: string, up: boolean, leader?: boolean}} Controller
 * @typedef {{health: Health, findings?: Finding[], controllers: Controller[], nodes_up: number, nodes_total: number, gateways_up: number,
 *   gateways_total: number, allocations: number, groups: number, unavailable_allocations: number, used_bytes: number, capacity_bytes: number,
 *   tolerable_losses: number, tolerable_write_losses: number, down_nodes?: string[], slow_nodes?: string[]}} Status
 * @typedef {{status: Status, repair: Repair, nodes: StorageNode[], redundancy: number[],
 *   s3_latency: Record<string, Latency | undefined>, node_latency: Latency}} Overview
 * @typedef {{node: string, state: string, version: number, history_hash: string, tentative_batches: number, missing_fragments: number,
 *   error?: string}} Member
 * @typedef {{time: string, first_kind?: string, first_path?: string, change_count: number, refused_count?: number,
 *   rollback_count: number}} Batch
 * @typedef {{version: number, hashes: string[], batch?: Batch}} ComparedVersion
 * @typedef {{group: number, members: Member[]}} DataGroup
 * @typedef {{members: Member[], versions: ComparedVersion[], data_groups?: DataGroup[]}} Comparison
 */

const TOKEN_ITEM = "token";
const REQUEST_TIMEOUT_MS = 20_000;
const SIGN_OUT_TIMEOUT_MS = 3000;

/** The key was refused, or the session has ended. */
export class AuthenticationError extends Error {}

/**
 * @param {string} path
 * @param {RequestInit} [options]
 */
async function fetchJSON(path, options) {
  const headers = { Authorization: `Bearer ${getToken() ?? ""}` };
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...options });
  const body = await response.json();
  if (!response.ok) {
    throw response.status === 401 ? new AuthenticationError(body.error) : new Error(body.error);
  }
  return body;
}

export const getToken = () => sessionStorage.getItem(TOKEN_ITEM);
export const hasSession = () => getToken() !== null;

/**
 * Stores only the session's token, never the key.
 * @param {string} accessKey
 * @param {string} secretKey
 */
export async function signIn(accessKey, secretKey) {
  const { token } = await fetchJSON("session", { method: "POST", body: JSON.stringify({ access_key: accessKey, secret_key: secretKey }) });
  sessionStorage.setItem(TOKEN_ITEM, token);
}

/** Forgets the token at once, and fails unless the controller confirms that the session has ended. */
export async function signOut() {
  const request = fetchJSON("session", { method: "DELETE", signal: AbortSignal.timeout(SIGN_OUT_TIMEOUT_MS) });
  sessionStorage.removeItem(TOKEN_ITEM);
  await request;
}

/** @returns {Promise<Overview>} */
export const fetchOverview = () => fetchJSON("overview");

/** @returns {Promise<AllocationUsage[]>} */
export const fetchUsage = () => fetchJSON("usage");

/** @type {(prefix: string) => Promise<{items: {name: string}[] | null}>} */
export const fetchAllocations = (prefix) => fetchJSON(`allocations?${new URLSearchParams({ prefix })}`);

/** @type {(allocation: string) => Promise<Comparison>} */
export const fetchComparison = (allocation) => fetchJSON(`histories?${new URLSearchParams({ allocation })}`);
