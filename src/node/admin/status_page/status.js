"use strict";

const REFRESH_INTERVAL_MS = 1000;
const NOTES = {
  is_primary: "primary", is_draining: "draining", is_bypassed: "bypassed", is_stop_pending: "stopping",
  shortest_hold_remaining_seconds: "expiry held", under_pressure: "under pressure",
};

/** Every value enters the page through textContent, so a name is never parsed as markup. */
function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), {textContent: text ?? "–", className});
}

/** Replaces only the nodes that differ, so that a refresh keeps the user's selection in the others. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (!current.cloneNode().isEqualNode(child.cloneNode())) current.replaceWith(child);
    else updateChildren(current, [...child.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const formatCount = (value) => value == null ? null : Math.round(value).toLocaleString("en-US");
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);

/** Shows each row of a wide table as a card if its columns do not fit. */
function selectLayout(table) {
  if (!table.classList.contains("wide")) return;
  table.classList.remove("cards");
  table.classList.toggle("cards", table.offsetWidth > table.parentElement.clientWidth);
}

/** `columns` are [title, getText, getClass]; a string in place of getClass also applies to the heading.
 * getText may return an array of texts and elements. */
function renderTable(id, columns, items) {
  const createRow = (cells) => {
    const row = document.createElement("tr");
    row.append(...cells);
    return row;
  };
  const getClass = (style, item) => typeof style === "function" ? (item ? style(item) : "") : style;
  const createCell = ([title, getText, style], item) => {
    const content = getText(item);
    const cell = createElement("td", Array.isArray(content) ? "" : content, getClass(style, item));
    if (Array.isArray(content)) cell.append(...content);
    cell.dataset.title = title;
    return cell;
  };
  const table = document.getElementById(id);
  table.hidden = table.parentElement.hidden = items.length === 0;
  updateChildren(table, [
    createRow(columns.map(([title, , style]) => createElement("th", title, getClass(style)))),
    ...items.map((item) => createRow(columns.map((column) => createCell(column, item)))),
  ]);
  selectLayout(table);
}

/** Returns the increase per second of a counter since the previous status of the same process, or null. */
function computeRate(node, getCounter) {
  const seconds = node.uptime_seconds - node.previous?.uptime_seconds;
  if (!(seconds > 0) || node.pid !== node.previous.pid) return null;
  return ((getCounter(node.counters) ?? 0) - (getCounter(node.previous.counters) ?? 0)) / seconds;
}

/** The last status of each filter process that this page has seen, so that no total falls when a filter ends. */
const filterProcesses = new Map();

/** Returns the rate of a counter over `filters`, which is null until each has a second status, and its total. */
function sumCounter(label, filters, getCounter) {
  const rates = filters.map((node) => computeRate(node, getCounter));
  return {
    label,
    rate: rates.length === 0 || rates.includes(null) ? null : sumValues(rates, (rate) => rate),
    total: sumValues([...filterProcesses.values()], (node) => getCounter(node.counters)),
  };
}

function recordFilterProcesses(filters) {
  for (const filter of filters) {
    const last = filterProcesses.get(filter.name);
    if (last && (last.pid !== filter.pid || last.uptime_seconds > filter.uptime_seconds)) {
      filterProcesses.set(Symbol(), last);
    }
    filterProcesses.set(filter.name, filter);
  }
}

function renderCounters(id, title, rows, ...otherColumns) {
  renderTable(id, [
    [title, (row) => row.label, "text"],
    ["Packets/s", (row) => formatCount(row.rate), "number"],
    ["Total", (row) => formatCount(row.total), "number"],
    ...otherColumns,
  ], rows);
}

function renderProtection({level, summary, problems}) {
  const line = document.getElementById("protection");
  if (line.textContent !== summary) Object.assign(line, {textContent: summary, className: level});
  updateChildren(document.getElementById("problems"),
                 problems.slice(1).map((problem) => createElement("li", problem.text, problem.level)));
  document.title = `Seawall: ${level}`;
}

function renderTotals(nodes, filters) {
  const countReady = (role) => {
    const members = nodes.filter((node) => node.role === role);
    return `${members.filter((node) => node.state === "ready").length} of ${members.length}`;
  };
  const sumNamed = (label, ...names) =>
      sumCounter(label, filters, (counters) => sumValues(names, (name) => counters[name]));
  const received = sumNamed("Received", "packets_received");
  const forwarded = sumNamed("Forwarded", "packets_forwarded");
  const stopped = sumNamed("Stopped", "packets_dropped", "packets_challenged", "packets_answered");
  // Three rates that are rounded separately could differ from their sum by one.
  if (received.rate !== null) received.rate = Math.round(forwarded.rate) + Math.round(stopped.rate);
  const losses = [
    sumNamed("Not received: the queue was full", "socket_drops"), sumNamed("Lost in failed sends", "send_failures"),
  ];
  renderCounters("packets", "At all filters", [received, forwarded, stopped, ...losses.filter((row) => row.total > 0)]);
  const totals = {
    "Received pps": formatCount(received.rate),
    "Forwarded pps": formatCount(forwarded.rate),
    "Stopped pps": formatCount(stopped.rate),
    "Gbit/s in": received.rate === null ? null : (sumNamed("", "bytes_received").rate * 8e-9).toFixed(2),
    "Sessions": formatCount(Math.max(...nodes.map((node) => node.session_count ?? 0))),
    "Filters ready": countReady("filter"),
    "Trackers ready": countReady("tracker"),
    "Primary": nodes.find((node) => node.is_primary)?.name ?? "none",
    "Rule version": Math.max(...nodes.map((node) => node.active_rule_version ?? 0)) || null,
  };
  updateChildren(document.getElementById("totals"), Object.entries(totals).map(([title, value]) => {
    const tile = document.createElement("div");
    tile.append(createElement("dt", title), createElement("dd", value));
    return tile;
  }));
}

function renderNodes(nodes) {
  const formatNotes = (node) => [
    ...Object.keys(NOTES).filter((key) => node[key]).map((key) => NOTES[key]),
    node.has_quorum === false && "no quorum", !node.is_draining && node.reason,
    ...["xdp_copy", "xdp_zero_copy"].filter((mode) => node.counters?.packet_path?.[mode]),
  ].filter(Boolean).join(", ");
  renderTable("nodes", [
    ["Name", (node) => node.name, "name"],
    ["Role", (node) => node.role],
    ["State", (node) => node.state, (node) => node.state],
    ["Packets/s", (node) => formatCount(computeRate(node, (counters) => counters.packets_received)), "number"],
    ["Sessions", (node) => formatCount(node.session_count), "number"],
    ["Rules", (node) => node.rule_version, "number"],
    ["Routers", (node) => node.counters && `${node.connected_router_count} of ${node.router_count}`, "number"],
    ["BFD time", (node) => node.bfd_detection_seconds ? `${formatCount(1000 * node.bfd_detection_seconds)} ms` : null,
     "number"],
    ["Table version", (node) => node.table_version],
    ["Build", (node) => node.build],
    ["Notes", formatNotes, "notes"],
  ], nodes);
}

function summarizeAttacks(attacks, activeCount, filters) {
  if (!attacks) return "Not measured: no voting tracker answers.";
  if (filters.length === 0) return "Not measured: no filter answers.";
  if (filters.every((node) => node.is_bypassed || node.is_draining)) {
    return `Not measured: every filter is in bypass${filters.some((node) => node.is_draining) ? " or drained" : ""}.`;
  }
  const bypassedNames = filters.filter((node) => node.is_bypassed).map((node) => node.name).join(", ");
  return `${activeCount} active${activeCount > attacks.length ? "; these are the largest" : ""}.` +
      (bypassedNames && ` The figures omit the packets that pass in bypass at ${bypassedNames}.`);
}

function renderAttacks(attacks, activeCount, filters) {
  const summary = summarizeAttacks(attacks, activeCount, filters);
  const isMeasured = !summary.startsWith("Not measured");
  const formatLarge = (value) => value.toLocaleString("en-US", {maximumSignificantDigits: 3});
  const formatShare = (part, whole) => whole > 0 ? `${(100 * part / whole).toFixed(1)}%` : null;
  const ifCurrent = (getText) => (attack) => attack.is_active && isMeasured && !attack.is_bypassed ? getText(attack) : null;
  const formatJoins = ({new_sessions: total, strong_sessions: strong}) =>
      strong === undefined ? formatCount(total) : `${formatCount(strong)} strong, ${formatCount(total - strong)} weak`;
  renderTable("attacks", [
    ["Target", (attack) => [createElement("span", attack.target, "address"), ` ${attack.server_name}`], "text"],
    ["State", (attack) => attack.is_active ? (isMeasured && !attack.is_bypassed ? "active" : "not measured") : "ended",
     (attack) => attack.is_active ? "active" : ""],
    ["Packets/s", ifCurrent((attack) => formatLarge(attack.packets_per_second)), "number"],
    ["Stopped now", ifCurrent((attack) => formatShare(attack.stopped_per_second, attack.packets_per_second)), "number"],
    ["Start", (attack) => new Date(attack.start).toLocaleString()],
    ["Duration", (attack) => `${formatCount(attack.duration_seconds)} s`, "number"],
    ["Vectors", (attack) => attack.vectors.map(({name}) => name).join(", ")],
    ["Peak packets/s", (attack) => formatLarge(attack.peak_packets_per_second), "number"],
    ["Peak Mbit/s", (attack) => formatLarge(attack.peak_bits_per_second / 1e6), "number"],
    ["Stopped in total", (attack) => formatShare(attack.stopped_packets, attack.packets), "number"],
    ["New sessions", (attack) => formatJoins(attack.joins)],
  ], attacks ?? []);
  const line = document.getElementById("attack-summary");
  updateChildren(line, [new Text(summary)]);
  if (!isMeasured || filters.some((node) => node.is_bypassed)) line.parentElement.hidden = false;
}

function renderDrops(filters, descriptions = {}) {
  const drops = ["challenged", "answered"].map((name) => sumCounter(name, filters, (counters) => counters[`packets_${name}`] ?? 0));
  for (const [counter, suffix] of [["dropped", ""], ["would_drop", " (observe mode: forwarded)"]]) {
    const reasons = [...filterProcesses.values()].flatMap((node) => Object.keys(node.counters[counter] ?? {}));
    for (const reason of new Set(reasons)) {
      drops.push(sumCounter(reason + suffix, filters, (counters) => counters[counter]?.[reason]));
    }
  }
  drops.sort((left, right) => right.rate - left.rate || right.total - left.total);
  renderCounters("drops", "Reason", drops.filter((drop) => drop.total > 0),
                 ["Meaning", (drop) => descriptions[drop.label.split(" ")[0]], "text meaning"]);
}

async function refreshPage(previousNodes) {
  const connection = document.getElementById("connection");
  try {
    const response = await fetch("v1/site", {cache: "no-store", signal: AbortSignal.timeout(5000)});
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const {nodes, protection, attacks, active_attack_count: activeAttackCount, reasons} = await response.json();
    const current = nodes.map((node) => ({...node, previous: previousNodes.find(({name}) => name === node.name)}));
    const filters = current.filter((node) => node.role === "filter" && node.counters);
    recordFilterProcesses(filters);
    document.body.querySelectorAll(".stale").forEach((element) => element.classList.remove("stale"));
    renderProtection(protection);
    renderTotals(current, filters);
    renderAttacks(attacks, activeAttackCount, filters);
    renderNodes(current);
    renderDrops(filters, reasons);
    connection.textContent = `Updated ${new Date().toLocaleTimeString()}`;
    previousNodes = nodes;
  } catch (error) {
    const summary = `Unknown whether players are protected: this node does not answer (${error.message}). ` +
        "The figures are old; open another node's page.";
    renderProtection({level: "unknown", summary, problems: []});
    renderNodes(previousNodes.map((node) => ({...node, state: "stale"})));
    document.body.querySelectorAll("section, #totals").forEach((element) => element.classList.add("stale"));
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS, previousNodes);
}

addEventListener("resize", () => document.querySelectorAll("table").forEach(selectLayout));
refreshPage([]);
