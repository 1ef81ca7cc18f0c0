// The map of the nodes.

import { createElement, getElement, getTypedElement, setChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, formatRate } from "./format.js";
import { getFill } from "./space.js";

/**
 * @import {Backlog, Overview, StorageNode} from "./api.js"
 * @typedef {StorageNode & {isDown: boolean, isSlow: boolean, backlog: number}} NodeView
 * @typedef {{label: string, tone: string, symbol?: string, matches: (node: NodeView) => boolean}} Category
 */

/** Up to this many nodes are drawn with their names. */
const MAX_LABELED_COUNT = 40;
/** Up to this many nodes of a domain are drawn as a block, and not as a line. */
const MAX_BLOCK_COUNT = 30;

/** @type {Category} */
const DOWN = { label: "down", tone: "critical", symbol: "×", matches: (node) => node.isDown };

/** @type {Category[]} */
const STATES = [
  DOWN,
  { label: "has a finding", tone: "critical", symbol: "?", matches: (node) => node.has_finding === true },
  { label: "slow", tone: "warning", symbol: "!", matches: (node) => node.isSlow },
  { label: "draining", tone: "special", symbol: "↓", matches: (node) => node.state === "draining" },
  { label: "repairing", tone: "info", symbol: "↑", matches: (node) => node.backlog > 0 || node.incoming_groups > 0 },
  { label: "normal", tone: "good", matches: () => true },
];

/** @type {(getValue: (node: NodeView) => number, zeroLabel: string, bounds: number[], format: (bound: number) => string) => Category[]} */
const makeScale = (getValue, zeroLabel, bounds, format) => [
  DOWN,
  { label: zeroLabel, tone: "level-0", matches: (node) => getValue(node) === 0 },
  ...[...bounds, Infinity].map((bound, index) => ({
    label: bound === Infinity ? `≥ ${format(bounds[index - 1])}` : `< ${format(bound)}`,
    tone: `level-${index + 1}`,
    matches: (/** @type {NodeView} */ node) => getValue(node) < bound,
  })),
];

/**
 * A node takes the first category of the selected mode that matches it.
 * @type {Record<string, Category[]>}
 */
const MODES = {
  State: STATES,
  "Write p99": makeScale((node) => node.write_latency.p99, "idle", [0.005, 0.02, 0.1], formatDuration),
  "Disk use": makeScale(
    (node) => 100 * getFill(node),
    "empty",
    [50, 75, 90],
    (bound) => `${bound}%`,
  ),
  Backlog: makeScale((node) => node.backlog, "none", [100, 1000, 10_000], formatCount),
};

const modeSelect = getTypedElement("map-mode", HTMLSelectElement);
const nameOrder = new Intl.Collator("en", { numeric: true });

/** @type {NodeView[]} */
let nodes = [];
let selectedName = "";

/** @param {Backlog} backlog */
export const countItems = (backlog) => backlog.lagging_allocations + backlog.joining_allocations + backlog.missing_fragments;

/** @type {(categories: Category[], node: NodeView) => Category} */
const findCategory = (categories, node) => categories.find((category) => category.matches(node)) ?? DOWN;

/** @param {NodeView} node */
function describeNode(node) {
  const { rate, p99 } = node.write_latency;
  const measurements = [
    `${formatBytes(node.used_bytes)} of ${formatBytes(node.used_bytes + node.available_bytes)}`,
    `${formatQuantity(node.backlog, "item")} to repair`,
    rate > 0 ? `${formatRate(rate)} writes/s, p99 ${formatDuration(p99)}` : "no writes",
  ];
  const facts = [findCategory(STATES, node).label, node.address, node.failure_domain, formatQuantity(node.allocations, "allocation")];
  return `${node.name}: ${[...facts, ...(node.isDown ? [] : measurements)].join(" · ")}`;
}

function renderDetail() {
  const selected = nodes.find((node) => node.name === selectedName);
  setChildren("node-detail", selected ? describeNode(selected) : "Point at a node for its details.");
}

/** @param {NodeView} node */
function createCell(node) {
  const { tone, label, symbol = "" } = findCategory(MODES[modeSelect.value], node);
  const cell = createElement("div", `node ${tone}`, createElement("span", "", node.name), createElement("small", "", label));
  Object.assign(cell, { role: "img", ariaLabel: `${node.name}: ${label}`, tabIndex: 0 }).dataset.symbol = symbol;
  cell.id = `node-cell-${node.name}`;
  for (const eventName of ["pointerenter", "focus"]) {
    cell.addEventListener(eventName, () => {
      selectedName = node.name;
      renderDetail();
    });
  }
  return cell;
}

/** @param {string} name */
function createDomain(name) {
  const members = nodes.filter((node) => node.failure_domain === name);
  const label = Object.assign(createElement("small", "", name), { title: name });
  return createElement(
    "div",
    members.length <= MAX_BLOCK_COUNT ? "domain small" : "domain",
    label,
    createElement("div", "", ...members.map(createCell)),
  );
}

function renderMap() {
  const categories = MODES[modeSelect.value];
  const legend = categories.map((category) => {
    const count = nodes.filter((node) => findCategory(categories, node) === category).length;
    return createElement("span", `swatch ${category.tone}`, `${category.label}: ${formatCount(count)}`);
  });
  setChildren("map-legend", ...legend);
  getElement("node-map").classList.toggle("compact", nodes.length > MAX_LABELED_COUNT);
  const focusedID = document.activeElement?.closest(".node")?.id;
  setChildren("node-map", ...[...new Set(nodes.map((node) => node.failure_domain))].sort(nameOrder.compare).map(createDomain));
  if (focusedID) document.getElementById(focusedID)?.focus({ preventScroll: true });
  renderDetail();
}

/** @param {Overview} overview */
export function renderNodes({ status, repair, nodes: reported }) {
  const [downNames, slowNames] = [new Set(status.down_nodes), new Set(status.slow_nodes)];
  const backlogs = new Map(repair.nodes.map((backlog) => [backlog.node, countItems(backlog)]));
  nodes = reported
    .map((node) => ({ ...node, isDown: downNames.has(node.name), isSlow: slowNames.has(node.name), backlog: backlogs.get(node.name) ?? 0 }))
    .sort((a, b) => nameOrder.compare(a.name, b.name));
  renderMap();
}

export function clearNodes() {
  nodes = [];
  renderMap();
}

modeSelect.append(...Object.keys(MODES).map((name) => new Option(name)));
modeSelect.addEventListener("change", renderMap);
