// Files for one customer, made in the browser from replies that hold only that customer's data.

import {createButton, createElement, createNote} from "./elements.js";
import {formatFullTime} from "./format.js";

const CSV_COLUMNS = ["time", "seconds", "forwarded_packets", "forwarded_bytes", "dropped_packets", "dropped_bytes"];

function saveFile(name, type, text) {
  const url = URL.createObjectURL(new Blob([text], {type}));
  createElement("a", {href: url, download: name.replace(/[^\w.-]+/g, "_")}).click();
  setTimeout(() => URL.revokeObjectURL(url), 60_000);
}

/** Returns a page that needs no other file and has no script or link. */
async function formatReport(title, content) {
  // An inert document loads no image, so the console's content security policy does not apply to it.
  const report = document.implementation.createHTMLDocument(title);
  report.body.append(
    createElement(
      "main",
      content,
      createNote(`Exported by Seawall on ${formatFullTime(Date.now())}. Figures are estimated from samples.`),
    ),
  );
  for (const chart of report.querySelectorAll("traffic-chart")) {
    chart.replaceWith(Object.assign(report.createElement("img"), {src: chart.drawImage(), alt: chart.label}));
  }
  for (const link of report.querySelectorAll("a")) link.replaceWith(...link.childNodes);
  const style = await (await fetch("console/console.css")).text();
  return `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'; img-src data:">
${report.querySelector("title").outerHTML}
<style>${style}</style>
${report.body.outerHTML}
</html>
`;
}

const formatCsv = ({points}) =>
  [CSV_COLUMNS, ...points.map((point) => CSV_COLUMNS.map((name) => point[name]))]
    .map((row) => `${row.join(",")}\r\n`)
    .join("");

/** `loadData` returns an object with a series in `traffic`, and `renderReport(data)` the content of its report. */
export function createExportButtons(title, loadData, renderReport) {
  const createExport = (text, extension, type, format, className) =>
    createButton(
      text,
      async () => saveFile(`${title}.${extension}`.toLowerCase(), type, await format(await loadData())),
      className,
    );
  return [
    createExport("Export report", "html", "text/html", (data) => formatReport(title, renderReport(data)), "primary"),
    createExport("CSV", "csv", "text/csv", (data) => formatCsv(data.traffic)),
    createExport("JSON", "json", "application/json", (data) => `${JSON.stringify(data, null, 2)}\n`),
  ];
}
