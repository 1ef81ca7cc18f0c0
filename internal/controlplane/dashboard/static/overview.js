// The health, the figures, and the cards on redundancy, repair and latency.

import { createChart, makeLinearAxis, makeLogarithmicAxis } from "./chart.js";
import { createElement, createRow, getElement, setChildren } from "./dom.js";
import { formatBytes, formatCompactCount, formatCount, formatDuration, formatQuantity, formatRate, formatTime } from "./format.js";
import { clearNodes, countItems, renderNodes } from "./nodes.js";
import { renderFullestNodes } from "./space.js";

/** @import {Controller, Finding, Latency, Overview, Repair, Status} from "./api.js" */

const HEALTH_TONES = { healthy: "good", degraded: "warning", unavailable: "critical" };
const CHART_SPAN_MS = 10 * 60_000;
/** Samples that are further apart are not joined by a line. */
const MAX_SAMPLE_INTERVAL_MS = 9000;

/** @type {{label: string, tone: string, getLatency: (overview: Overview) => Latency | undefined}[]} */
const LATENCY_ROWS = [
  { label: "S3 save", tone: "warning", getLatency: (overview) => overview.s3_latency.put },
  { label: "S3 open", tone: "info", getLatency: (overview) => overview.s3_latency.get },
  { label: "S3 stat", tone: "good", getLatency: (overview) => overview.s3_latency.head },
  { label: "S3 list", tone: "special", getLatency: (overview) => overview.s3_latency.list },
  { label: "Node write", tone: "neutral", getLatency: (overview) => overview.node_latency },
];

/** @type {{time: number, backlog: number | null, p99s: (number | null)[]}[]} */
let samples = [];

/** @param {Finding} finding */
function createFinding({ severity, subject, description, next_step }) {
  const isNotice = severity === "healthy";
  return createElement(
    "li",
    isNotice ? "info" : HEALTH_TONES[severity],
    createElement("span", "badge", isNotice ? "notice" : severity),
    createElement(
      "span",
      "",
      createElement("strong", "", subject),
      `: ${description}`,
      createElement("div", "muted", `Next step: ${next_step}`),
    ),
  );
}

/** @param {Status} status */
function renderHealth(status) {
  document.title = document.hidden ? "Ostraka" : `Ostraka: ${status.health}`;
  Object.assign(getElement("health"), { className: `badge ${HEALTH_TONES[status.health]}`, textContent: status.health });
  setChildren("findings", ...(status.findings ?? []).map(createFinding));
}

/** @param {Controller[]} controllers */
function describeControllers(controllers) {
  const listNames = (/** @type {Controller[]} */ selected) => selected.map(({ name }) => name).join(", ");
  const down = controllers.filter(({ up }) => !up);
  return `${listNames(controllers.filter(({ leader }) => leader))} leads${down.length > 0 ? `; down: ${listNames(down)}` : ""}`;
}

/** @param {Repair} repair */
function describeProgress(repair) {
  if (repair.paused) return "repair is paused";
  if (countItems(repair) === 0) return "none on the nodes that are up";
  return repair.estimated_seconds === null ? "no estimate yet" : `about ${formatDuration(Math.ceil(repair.estimated_seconds))} left`;
}

/** @param {Overview} overview */
function renderFigures({ status, repair }) {
  const getTone = (/** @type {boolean} */ isNormal, tone = "warning") => (isNormal ? "plain" : tone);
  const { nodes_up, nodes_total, gateways_up, gateways_total, unavailable_allocations, tolerable_losses, tolerable_write_losses } = status;
  const controllersUp = status.controllers.filter(({ up }) => up).length;
  const downNames = new Set(status.down_nodes);
  const freeSpace = formatBytes(status.capacity_bytes - status.used_bytes);
  const refusals = [];
  if (unavailable_allocations > 0) refusals.push(`${formatCount(unavailable_allocations)} not writable`);
  if (status.findings?.some(({ kind }) => kind === "no_space")) refusals.push("some not writable for lack of space");
  const figures = [
    ["Nodes up", `${nodes_up} / ${nodes_total}`, `${nodes_total - nodes_up} down`, getTone(nodes_up === nodes_total)],
    ["Gateways up", `${gateways_up} / ${gateways_total}`, `${gateways_total - gateways_up} down`, getTone(gateways_up === gateways_total)],
    [
      "Controllers up",
      `${controllersUp} / ${status.controllers.length}`,
      describeControllers(status.controllers),
      getTone(controllersUp === status.controllers.length),
    ],
    [
      "Allocations",
      formatCount(status.allocations),
      refusals.join("; ") || `in ${formatQuantity(status.groups, "group")}`,
      getTone(refusals.length === 0, "critical"),
    ],
    [
      "Further losses tolerated",
      String(tolerable_losses),
      `for reads; ${tolerable_write_losses} for writes`,
      getTone(tolerable_losses === 4, tolerable_losses > 1 ? "warning" : "critical"),
    ],
    [
      "Repair backlog",
      formatCount(countItems(repair)),
      describeProgress(repair),
      getTone(countItems(repair) === 0 && !repair.paused, "info"),
    ],
    [
      "Disk use",
      formatBytes(status.used_bytes),
      `of ${formatBytes(status.capacity_bytes)}${downNames.size > 0 ? " on the nodes that are up" : ""}; ${freeSpace} free`,
      "plain",
    ],
  ];
  const cards = figures.map(([label, value, note, tone]) =>
    createElement(
      "div",
      `card ${tone}`,
      createElement("dt", "", label),
      createElement("dd", "value", value),
      createElement("dd", "note", note),
    ),
  );
  setChildren("figures", ...cards);
}

/** @param {number[]} counts Allocations, indexed by their number of complete members. */
function renderRedundancy(counts) {
  const addCounts = (/** @type {number[]} */ values) => values.reduce((sum, count) => sum + count, 0);
  const rows = [
    { label: "10 of 10", tone: "good", count: counts[10] },
    { label: "9", tone: "info", count: counts[9] },
    { label: "8", tone: "warning", count: counts[8] },
    { label: "7", tone: "warning", count: counts[7] },
    { label: "6", tone: "critical", count: counts[6] },
    { label: "under 6", tone: "critical", count: addCounts(counts.slice(0, 6)) },
  ];
  const cells = rows.flatMap(({ label, tone, count }) => {
    const bar = createElement("div", tone);
    bar.style.width = count > 0 ? `max(4px, ${(100 * count) / addCounts(counts)}%)` : "0";
    return [
      createElement("span", "", label),
      createElement("div", "bar", bar),
      createElement("span", count > 0 ? "number" : "number muted", formatCount(count)),
    ];
  });
  setChildren("redundancy", ...cells);
}

/** @param {Repair} repair */
function renderBacklog(repair) {
  const series = { tone: "info", values: samples.map((sample) => sample.backlog) };
  const options = { label: "Repair backlog over time", makeAxis: makeLinearAxis, formatValue: formatCompactCount };
  setChildren(
    "backlog-chart",
    createChart(
      samples.map((sample) => sample.time),
      [series],
      options,
    ),
  );
  const [largest] = repair.nodes;
  const rows = [
    ["Replicas catching up", formatCount(repair.lagging_allocations)],
    ["Replicas waiting to vote", formatCount(repair.joining_allocations)],
    ["Fragments to rebuild", formatCount(repair.missing_fragments)],
    ["Nodes with a backlog", formatCount(repair.nodes.length)],
    ["Largest backlog", largest ? `${largest.node}: ${formatCount(countItems(largest))}` : "–"],
  ];
  setChildren("backlog", ...rows.map((cells) => createRow("td", cells)));
}

/** @param {Overview} overview */
function renderLatency(overview) {
  const seriesList = LATENCY_ROWS.map(({ tone }, index) => ({ tone, values: samples.map((sample) => sample.p99s[index]) }));
  const options = { label: "99th percentile of latency over time", makeAxis: makeLogarithmicAxis, formatValue: formatDuration };
  setChildren(
    "latency-chart",
    createChart(
      samples.map((sample) => sample.time),
      seriesList,
      options,
    ),
  );
  const rows = LATENCY_ROWS.map(({ label, tone, getLatency }) => {
    const latency = getLatency(overview);
    const values = latency?.rate ? [formatRate(latency.rate), formatDuration(latency.p50), formatDuration(latency.p99)] : ["0", "–", "–"];
    return createRow("td", [createElement("span", `swatch ${tone}`, label), ...values]);
  });
  setChildren("latency", createRow("th", ["Operation", "per second", "p50", "p99"]), ...rows);
}

function addGap() {
  const last = samples.at(-1);
  if (last && last.backlog !== null) samples.push({ time: last.time, backlog: null, p99s: LATENCY_ROWS.map(() => null) });
}

/** Removes the cluster's data from the page. */
export function clearOverview() {
  samples = [];
  document.title = "Ostraka";
  clearNodes();
  const cardIDs = [
    "findings",
    "figures",
    "redundancy",
    "backlog-chart",
    "backlog",
    "latency-chart",
    "latency",
    "fullest-nodes",
    "largest-allocations",
  ];
  for (const id of ["health", "update-time", "overview-error", ...cardIDs]) setChildren(id);
}

/** @param {Overview} overview */
export function renderOverview(overview) {
  const time = Date.now();
  samples = samples.filter((sample) => sample.time > time - CHART_SPAN_MS);
  if (time - (samples.at(-1)?.time ?? time) > MAX_SAMPLE_INTERVAL_MS) addGap();
  samples.push({ time, backlog: countItems(overview.repair), p99s: LATENCY_ROWS.map((row) => row.getLatency(overview)?.p99 || null) });
  renderHealth(overview.status);
  renderFigures(overview);
  renderNodes(overview);
  renderFullestNodes(overview.nodes, overview.status.down_nodes ?? []);
  renderRedundancy(overview.redundancy);
  renderBacklog(overview.repair);
  renderLatency(overview);
  getElement("overview").classList.remove("stale");
  setChildren("overview-error");
  setChildren("update-time", `Updated ${formatTime(new Date(time))}`);
}

/** The last health may no longer hold. */
export function withdrawHealth() {
  Object.assign(getElement("health"), { className: "badge neutral", textContent: "unknown" });
  getElement("overview").classList.add("stale");
}

/** @param {string} message */
export function renderOverviewError(message) {
  document.title = "Ostraka: unknown";
  withdrawHealth();
  addGap();
  setChildren("overview-error", `No status from the controller at ${location.host}, so the figures below are out of date: ${message}`);
}
