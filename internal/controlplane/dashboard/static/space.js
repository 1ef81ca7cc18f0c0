// The rankings of the nodes by fill, and of the allocations by size.

import { createRow, setChildren } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** @import {AllocationUsage, StorageNode} from "./api.js" */

const RANKED_NODE_COUNT = 10;

/**
 * The share of the space that the node can use. Other programs on its disk reduce that space.
 * @param {StorageNode} node
 */
export const getFill = (node) => node.used_bytes / (node.used_bytes + node.available_bytes) || 0;

/** @type {(nodes: StorageNode[], downNames: string[]) => void} */
export function renderFullestNodes(nodes, downNames) {
  const rows = [...nodes]
    .sort((a, b) => getFill(b) - getFill(a))
    .slice(0, RANKED_NODE_COUNT)
    .map((node) => [
      downNames.includes(node.name) ? `${node.name} (down)` : node.name,
      `${formatCount(100 * getFill(node))}%`,
      formatBytes(node.used_bytes),
      formatBytes(node.available_bytes),
    ]);
  setChildren("fullest-nodes", createRow("th", ["Node", "Fill", "Used", "Free"]), ...rows.map((cells) => createRow("td", cells)));
}

/** @param {AllocationUsage[]} allocations */
export function renderLargestAllocations(allocations) {
  /** @type {(value: number, format: (value: number) => string) => string} */
  const formatIfKnown = (value, format) => (value < 0 ? "unknown" : format(value));
  const rows = allocations.map(({ name, files, bytes, retained_bytes, stored_bytes }) =>
    createRow("td", [
      name,
      formatIfKnown(files, formatCount),
      ...[bytes, retained_bytes, stored_bytes].map((size) => formatIfKnown(size, formatBytes)),
    ]),
  );
  setChildren("largest-allocations", createRow("th", ["Allocation", "Files", "Size", "Earlier versions", "Stored"]), ...rows);
}

/** @param {string} message */
export function renderUsageMessage(message) {
  setChildren("largest-allocations", createRow("td", [message]));
}
