// One allocation's history on each of its members, side by side.

import { createElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";

/** @import {Batch, ComparedVersion, Comparison, DataGroup, Member} from "./api.js" */

const SHOWN_HASH_LENGTH = 8;
/** Any 4 voting members include one of the 7 that hold an acknowledged write. */
const MIN_WITNESS_COUNT = 4;

/** @param {Member[]} members */
const isNewestKnown = (members) => members.filter(({ state }) => state === "voting").length >= MIN_WITNESS_COUNT;

/** @param {ComparedVersion} row */
const isDivergent = (row) => new Set(row.hashes.filter(Boolean)).size > 1;

/** @type {(member: Member, newestVersion: number, isKnown: boolean) => HTMLElement} */
function createMemberHeading(member, newestVersion, isKnown) {
  const lag = newestVersion - member.version;
  /** @type {[boolean, string, string][]} */
  const notes = [
    [member.state === "down", "critical", "down"],
    [member.state === "joining", "info", "joining"],
    [member.state !== "down" && lag > 0, "warning", `${formatCount(lag)} behind`],
    [member.state !== "down" && lag === 0 && !isKnown, "warning", "may be behind"],
    [member.tentative_batches > 0, "neutral", `${formatCount(member.tentative_batches)} tentative`],
    [member.missing_fragments > 0, "info", `${formatCount(member.missing_fragments)} to rebuild`],
  ];
  const shown = notes.filter(([applies]) => applies).map(([, tone, text]) => createElement("small", tone, text));
  const heading = createElement("th", "", member.node, ...(shown.length > 0 ? shown : [createElement("small", "good", "current")]));
  return Object.assign(heading, { title: member.error ?? "" });
}

/** @type {(row: ComparedVersion, member: Member, hash: string) => {tone: string, text: string, title: string}} */
function describeHash(row, member, hash) {
  let [tone, text, title] = [isDivergent(row) ? "critical" : "good", hash.slice(0, SHOWN_HASH_LENGTH), hash];
  if (member.state === "down") {
    [tone, text, title] = ["neutral", "?", "The member did not answer."];
  } else if (member.version < row.version) {
    [tone, text, title] = ["warning", "not yet", "The member has not committed this version."];
  } else if (!hash) {
    [tone, text, title] = ["neutral", "–", "The member has pruned this version, or did not send it in time."];
  }
  return { tone, text, title };
}

/** @type {(row: ComparedVersion, member: Member, hash: string) => HTMLElement} */
function createHashCell(row, member, hash) {
  const { tone, text, title } = describeHash(row, member, hash);
  return Object.assign(createElement("td", `hash ${tone}`, createElement("span", "", text)), { title });
}

/** @param {Batch} batch */
function describeBatch(batch) {
  const parts = [];
  if (batch.rollback_count > 0) parts.push(`rollback of ${formatQuantity(batch.rollback_count, "batch")}`);
  if (batch.first_kind) parts.push(`${batch.first_kind} ${batch.first_path ?? ""}`);
  if (batch.change_count > 1) parts.push(`${formatCount(batch.change_count - 1)} more`);
  if (batch.refused_count) parts.push(`${formatCount(batch.refused_count)} refused`);
  return parts.join(", ");
}

/** @param {Batch | undefined} batch */
function createBatchCell(batch) {
  if (!batch) return createElement("td", "");
  const description = describeBatch(batch);
  // bdi keeps a right-to-left path from reordering the text around it.
  const cell = createElement(
    "td",
    "",
    createElement("span", "muted", `${formatTime(new Date(batch.time))} `),
    createElement("bdi", "", description),
  );
  return Object.assign(cell, { title: `${batch.time} ${description}` });
}

/** @type {(name: string, comparison: Comparison, newestVersion: number) => string} */
function summarizeComparison(name, { members, versions }, newestVersion) {
  const divergent = versions.findLast(isDivergent);
  if (divergent) return `${name}: the members have different hashes for version ${formatCount(divergent.version)}.`;
  const currentCount = members.filter((member) => member.state !== "down" && member.version === newestVersion).length;
  if (currentCount === 0) return `${name}: no member answered.`;
  if (!isNewestKnown(members)) return `${name}: too few members answered to tell the newest version.`;
  const time = formatTime(new Date());
  return `${name}: ${currentCount} of ${members.length} members have version ${formatCount(newestVersion)}, and no hashes differ, at ${time}.`;
}

/** @param {DataGroup} dataGroup */
function summarizeDataGroup({ group, members }) {
  const newestVersion = Math.max(...members.map(({ version }) => version));
  const others = members.filter((member) => member.state !== "voting" || member.version < newestVersion || member.missing_fragments > 0);
  const notes = others.map(({ node, state }) => `${node} is ${state === "voting" ? "behind" : state}`);
  return `Data group ${group}: ${[`${members.length - others.length} of ${members.length} members are complete`, ...notes].join(", ")}.`;
}

/**
 * Lists the text of the table's tooltips, which neither a keyboard nor a touch screen can open.
 * @param {Comparison} comparison
 */
function renderDetails({ members, versions }) {
  const lines = members.filter(({ error }) => error).map(({ node, error }) => `${node}: ${error}`);
  for (const row of versions) {
    const titles = members.map((member, slot) => describeHash(row, member, row.hashes[slot]).title);
    const version = `Version ${formatCount(row.version)}`;
    if (row.batch) lines.push(`${version} at ${row.batch.time}: ${describeBatch(row.batch)}`);
    for (const title of new Set(titles)) {
      const names = members.filter((_, slot) => titles[slot] === title).map(({ node }) => node);
      lines.push(`${version} on ${names.length === members.length ? "all members" : names.join(", ")}: ${title}`);
    }
  }
  // A replacement would clear the user's selection.
  if (getElement("history-details").textContent !== lines.join("")) {
    setChildren("history-details", ...lines.map((line) => createElement("li", "", line)));
  }
}

/** @type {(name: string, comparison: Comparison) => void} */
export function renderHistories(name, comparison) {
  const { members, versions } = comparison;
  const newestVersion = versions[0]?.version ?? 0;
  const headings = members.map((member) => createMemberHeading(member, newestVersion, isNewestKnown(members)));
  const rows = [createElement("tr", "", createElement("th", "", "Version"), ...headings, createElement("th", "", "Requested changes"))];
  for (const [index, row] of versions.entries()) {
    if (index > 0 && versions[index - 1].version > row.version + 1) {
      rows.push(createElement("tr", "", Object.assign(createElement("td", "muted", "⋮"), { colSpan: members.length + 2 })));
    }
    const cells = members.map((member, slot) => createHashCell(row, member, row.hashes[slot]));
    rows.push(createElement("tr", "", createElement("td", "", formatCount(row.version)), ...cells, createBatchCell(row.batch)));
  }
  const summaries = [summarizeComparison(name, comparison, newestVersion), ...(comparison.data_groups ?? []).map(summarizeDataGroup)];
  setChildren("history-summary", summaries.join(" "));
  setChildren("histories", ...rows);
  renderDetails(comparison);
}

/** @param {string} message */
export function renderHistoryMessage(message) {
  setChildren("history-summary", message);
  setChildren("histories");
  setChildren("history-details");
}
