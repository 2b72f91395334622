// Numbers and times as text. Times are in the browser's time zone.

export const formatCount = (value) => Math.round(value).toLocaleString("en-US");
export const formatPlural = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** Returns a text such as "1.25 Gbit/s", or "1.25 M" without a unit. */
export function formatQuantity(value, unit = "") {
  const rounded = Number(value.toPrecision(3));
  const exponent = Math.min(Math.max(Math.floor(Math.log10(rounded) / 3), 0), 5);
  const number = (rounded / 1000 ** exponent).toLocaleString("en-US", {maximumFractionDigits: 2});
  return `${number}\u00a0${["", "k", "M", "G", "T", "P"][exponent]}${unit}`.trimEnd();
}

/** Rounds to 0% or 100% only if that is exact. */
export function formatShare(part, whole) {
  if (!(whole > 0)) return "–";
  if (part > 0 && part < 0.001 * whole) return "<0.1%";
  if (part < whole && part > 0.999 * whole) return ">99.9%";
  return `${((100 * part) / whole).toLocaleString("en-US", {maximumFractionDigits: 1})}%`;
}

/** Returns the two largest units, such as "1 h 5 min". */
export function formatDuration(seconds) {
  const parts = [
    [Math.floor(seconds / 86400), "d"],
    [Math.floor(seconds / 3600) % 24, "h"],
    [Math.floor(seconds / 60) % 60, "min"],
    [Math.floor(seconds) % 60, "s"],
  ];
  const first = parts.findIndex(([count]) => count > 0);
  if (first < 0) return "0 s";
  return parts
    .slice(first, first + 2)
    .filter(([count]) => count > 0)
    .map((part) => part.join("\u00a0"))
    .join(" ");
}

export function formatAge(time) {
  const minutes = Math.floor((Date.now() - new Date(time)) / 60_000);
  return minutes < 1 ? "just now" : `${formatDuration(60 * minutes)} ago`;
}

export const formatTime = (time, options = {}) =>
  new Date(time).toLocaleString(undefined, {
    month: "short",
    day: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    hourCycle: "h23",
    ...options,
  });
export const formatFullTime = (time) => formatTime(time, {year: "numeric", timeZoneName: "short"});
export const formatUtcTime = (time) => new Date(time).toISOString().replace(/\.\d+Z$/, "Z");
