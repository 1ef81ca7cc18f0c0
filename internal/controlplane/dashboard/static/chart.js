import { formatTime } from "./format.js";

/**
 * A null value leaves a gap in the line.
 * @typedef {{tone: string, values: (number | null)[]}} Series
 * @typedef {{ticks: number[], getFraction: (value: number) => number}} Axis
 */

const WIDTH = 420;
const HEIGHT = 150;
const PLOT = { left: 52, right: WIDTH - 4, top: 8, bottom: HEIGHT - 22 };
const MIN_SPAN_MS = 30_000;

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    shape.setAttribute(name, String(value));
  }
  shape.textContent = text;
  return shape;
}

/**
 * Returns an axis from 0 to at least 10.
 * @param {number} maximum
 * @returns {Axis}
 */
export function makeLinearAxis(maximum) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(maximum, 10)));
  const top = unit * ([1, 2, 4, 6].find((factor) => factor * unit >= maximum) ?? 10);
  return { ticks: [0, top / 2, top], getFraction: (value) => value / top };
}

/**
 * Returns an axis in seconds, from 0.1 ms to at least 10 ms, on which one spike does not flatten the other values.
 * @param {number} maximum
 * @returns {Axis}
 */
export function makeLogarithmicAxis(maximum) {
  const bottom = 0.0001;
  const decadeCount = Math.max(2, Math.ceil(Math.log10(maximum / bottom)));
  const ticks = Array.from({ length: decadeCount + 1 }, (_, decade) => bottom * 10 ** decade);
  return { ticks, getFraction: (value) => Math.max(0, Math.log10(value / bottom)) / decadeCount };
}

/**
 * Returns a line chart.
 * @param {number[]} times Unix milliseconds, ascending and not empty.
 * @param {Series[]} seriesList
 * @param {{label: string, makeAxis: (maximum: number) => Axis, formatValue: (value: number) => string}} options
 */
export function createChart(times, seriesList, { label, makeAxis, formatValue }) {
  const axis = makeAxis(Math.max(...seriesList.flatMap((series) => series.values.map((value) => value ?? 0))));
  const end = times[times.length - 1];
  const start = Math.min(times[0], end - MIN_SPAN_MS);
  const getX = (/** @type {number} */ time) => PLOT.left + ((PLOT.right - PLOT.left) * (time - start)) / (end - start);
  const getY = (/** @type {number} */ value) => PLOT.bottom - (PLOT.bottom - PLOT.top) * axis.getFraction(value);

  const chart = createShape("svg", { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label });
  for (const value of axis.ticks) {
    chart.append(
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: PLOT.left - 7, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    );
  }
  chart.append(
    createShape("text", { x: PLOT.left, y: HEIGHT - 4 }, formatTime(new Date(start))),
    createShape("text", { x: PLOT.right, y: HEIGHT - 4, "text-anchor": "end" }, formatTime(new Date(end))),
  );
  for (const { tone, values } of seriesList) {
    // The segment of length 0 makes an isolated point visible.
    const segments = values.map((value, index) =>
      value === null ? "" : `${(values[index - 1] ?? null) === null ? "M" : "L"}${getX(times[index])},${getY(value)}h0`,
    );
    chart.append(createShape("path", { class: tone, d: segments.join("") }));
  }
  return chart;
}
