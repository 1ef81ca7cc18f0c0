const significantDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const compactDigits = new Intl.NumberFormat("en", { notation: "compact" });

/** @param {number} count */
export const formatCount = (count) => Math.round(count).toLocaleString("en");

/** @param {number} count */
export const formatCompactCount = (count) => compactDigits.format(count);

/** @param {number} rate */
export const formatRate = (rate) => (rate < 100 ? significantDigits.format(rate) : formatCount(rate));

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : noun.endsWith("ch") ? "es" : "s"}`;

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${significantDigits.format(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  /** @type {[number, string][]} */
  const units = [
    [3600, "h"],
    [60, "min"],
    [1, "s"],
  ];
  const [size, unit] = units.find(([size]) => seconds >= size) ?? [0.001, "ms"];
  return `${significantDigits.format(seconds / size)} ${unit}`;
}

/** @param {Date} time */
export const formatTime = (time) => time.toLocaleTimeString("en-GB");
