// Graphs of a series of the admin API, drawn by Chart.js.

import {createElement, createEmptyNote} from "./elements.js";
import {formatQuantity, formatTime} from "./format.js";

// These are legible on a light and on a dark page, so an exported image needs no second form.
const LINES = [
  ["Forwarded", "forwarded", "#1a9c8b"],
  ["Dropped", "dropped", "#e5484d"],
];
const TEXT_COLOR = "#7a8594",
  GRID_COLOR = "#7a859426";
const MINUTE = 60,
  HOUR = 3600,
  DAY = 86400;
const TICK_STEPS_SECONDS = [
  1,
  2,
  5,
  10,
  15,
  30,
  MINUTE,
  2 * MINUTE,
  5 * MINUTE,
  10 * MINUTE,
  15 * MINUTE,
  30 * MINUTE,
  HOUR,
  2 * HOUR,
  3 * HOUR,
  6 * HOUR,
  12 * HOUR,
  DAY,
  2 * DAY,
  7 * DAY,
  14 * DAY,
];
const TICK_WIDTH_MIN = 64,
  VALUE_AXIS_WIDTH = 54;

/** Returns the rates of `field`. A time without measurements interrupts the line. */
function listRates({points, step_seconds: stepSeconds}, field, factor) {
  return points.flatMap((point, index) => {
    const x = Date.parse(point.time);
    const rate = {x, y: point.seconds > 0 ? (factor * point[field]) / point.seconds : null};
    const hasGap = index > 0 && x - Date.parse(points[index - 1].time) > 1000 * (1.5 * stepSeconds + 1);
    return hasGap ? [{x: x - 1, y: null}, rate] : [rate];
  });
}

/** Places the ticks at round local times. */
function placeTimeTicks(scale) {
  const stepMin =
    (((scale.max - scale.min) / 1000) * TICK_WIDTH_MIN) /
    Math.max(scale.chart.width - VALUE_AXIS_WIDTH, TICK_WIDTH_MIN);
  const step = 1000 * (TICK_STEPS_SECONDS.find((seconds) => seconds >= stepMin) ?? stepMin);
  const offset = 60_000 * new Date(scale.min).getTimezoneOffset();
  scale.ticks = [];
  for (let value = Math.ceil((scale.min - offset) / step) * step + offset; value <= scale.max; value += step) {
    scale.ticks.push({value});
  }
  scale.tickSeconds = step / 1000;
}

function formatTimeTick(value) {
  const omitted =
    this.tickSeconds >= DAY
      ? ["hour", "minute", "second"]
      : ["month", "day", ...(this.tickSeconds >= MINUTE ? ["second"] : [])];
  return formatTime(value, Object.fromEntries(omitted.map((name) => [name, undefined])));
}

function drawChart(canvas, series, {suffix, factor, unit}, options) {
  const datasets = LINES.map(([label, prefix, color]) => ({
    label,
    data: listRates(series, `${prefix}_${suffix}`, factor),
    borderColor: color,
    backgroundColor: `${color}26`,
    fill: true,
    stepped: series.step_seconds >= MINUTE, // A slope would show an attack up to a step before it began.
    borderWidth: 1.5,
    pointRadius: ({dataIndex: index, dataset: {data}}) =>
      data[index - 1]?.y == null && data[index + 1]?.y == null ? 2 : 0,
  }));
  const first = Date.parse(series.points[0].time),
    last = Date.parse(series.points.at(-1).time);
  const grid = {color: GRID_COLOR, drawBorder: false, drawTicks: false};
  return new Chart(canvas, {
    type: "line",
    data: {datasets},
    options: {
      animation: false,
      maintainAspectRatio: false,
      parsing: false,
      color: TEXT_COLOR,
      interaction: {mode: "index", intersect: false},
      scales: {
        x: {
          type: "linear",
          grid,
          afterBuildTicks: placeTimeTicks,
          min: Math.min(Date.parse(series.since ?? series.points[0].time), first),
          max: series.until ? Date.parse(series.until) : Math.max(last, first + 1000),
          ticks: {callback: formatTimeTick, color: TEXT_COLOR, maxRotation: 0, autoSkip: false, padding: 8},
        },
        y: {
          beginAtZero: true,
          suggestedMax: 1,
          grid,
          afterFit: (scale) => (scale.width = VALUE_AXIS_WIDTH),
          ticks: {callback: (value) => formatQuantity(value), color: TEXT_COLOR, maxTicksLimit: 6, padding: 8},
        },
      },
      plugins: {
        legend: {align: "end", labels: {boxWidth: 10, boxHeight: 10, padding: 16}},
        tooltip: {
          callbacks: {
            title: ([item]) => formatTime(item.parsed.x),
            label: (item) => `${item.dataset.label}: ${formatQuantity(item.parsed.y ?? 0, unit)}`,
          },
        },
      },
      ...options,
    },
  });
}

/** Owns a chart while it is in the page. */
customElements.define(
  "traffic-chart",
  class extends HTMLElement {
    connectedCallback() {
      this.chart = this.drawChart(this.appendChild(createElement("canvas", {role: "img", ariaLabel: this.label})));
    }
    disconnectedCallback() {
      this.chart.destroy();
      this.replaceChildren();
    }

    /** Returns a PNG as a data URL. The element need not be in the page. */
    drawImage() {
      const chart = this.drawChart(createElement("canvas", {width: 520, height: 240}), {
        responsive: false,
        devicePixelRatio: 2,
      });
      const url = chart.toBase64Image();
      chart.destroy();
      return url;
    }
  },
);

/** Returns the graphs of packets and of bits per second. */
export function createCharts(series, emptyText = "No traffic was measured in this period.") {
  if (series.points.length === 0) return createEmptyNote(emptyText);
  Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
  const quantities = [
    {label: "Packets per second", suffix: "packets", factor: 1, unit: "pps"},
    {label: "Bits per second", suffix: "bytes", factor: 8, unit: "bit/s"},
  ];
  return createElement(
    "div.charts",
    quantities.map((quantity) =>
      createElement(
        "figure",
        createElement("figcaption", quantity.label),
        createElement("traffic-chart", {
          label: quantity.label,
          drawChart: (canvas, options) => drawChart(canvas, series, quantity, options),
        }),
      ),
    ),
  );
}
