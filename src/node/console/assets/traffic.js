// The traffic of the site or of one server in a period.

import {createCharts} from "./charts.js";
import {createCard, createChoices, createTiles, formatLocation} from "./elements.js";
import {formatDuration, formatQuantity, formatShare} from "./format.js";
import {createReasonTable} from "./reasons.js";

/** By the value of the parameter `since`. */
const PERIODS = {"10m": "10 min", "1h": "1 hour", "6h": "6 hours", "1d": "1 day", "7d": "7 days", "30d": "30 days"};

export const getPeriod = (page) => (Object.hasOwn(PERIODS, page.query.period) ? page.query.period : "1h");

export const createPeriodChoices = (page) =>
  createChoices(
    "segments",
    Object.entries(PERIODS).map(([period, text]) => [
      text,
      formatLocation(page.path, {period}),
      period === getPeriod(page),
    ]),
  );

export const getRefreshSeconds = (series) => Math.min(series.step_seconds, 60);

export function renderTraffic(series, ...actions) {
  const {totals, points} = series;
  const findPeak = (suffix) =>
    Math.max(0, ...points.map((point) => (point[`forwarded_${suffix}`] + point[`dropped_${suffix}`]) / point.seconds));
  const step = `Average over ${formatDuration(series.step_seconds)}`;
  const share = formatShare(totals.dropped_packets, totals.dropped_packets + totals.forwarded_packets);
  return [
    createTiles([
      ["Forwarded", formatQuantity(totals.forwarded_bytes, "B"), `${formatQuantity(totals.forwarded_packets)} packets`],
      [
        "Dropped",
        formatQuantity(totals.dropped_bytes, "B"),
        `${formatQuantity(totals.dropped_packets)} packets${totals.dropped_packets > 0 ? `, ${share}` : ""}`,
      ],
      ["Peak packet rate", formatQuantity(findPeak("packets"), "pps"), step],
      ["Peak bandwidth", formatQuantity(8 * findPeak("bytes"), "bit/s"), step],
    ]),
    createCard("Inbound traffic", createCharts(series), actions),
  ];
}

export const renderDropReasons = (series) =>
  createCard("Why packets were dropped", createReasonTable(series.drop_reasons));
