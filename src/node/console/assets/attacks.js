// The list of attacks, and the page of one.

import {getServerPath} from "./api.js";
import {createCharts} from "./charts.js";
import {
  createAddress,
  createBadge,
  createButton,
  createCard,
  createElement,
  createField,
  createForm,
  createHeading,
  createLink,
  createLoader,
  createNote,
  createSelect,
  createTable,
  createTiles,
  createTwoLines,
  formatLocation,
} from "./elements.js";
import {createExportButtons} from "./export.js";
import {
  formatAge,
  formatCount,
  formatDuration,
  formatFullTime,
  formatQuantity,
  formatShare,
  formatTime,
  formatUtcTime,
} from "./format.js";
import {createReasonTable, formatVector} from "./reasons.js";

const PAGE_SIZE = 50;
/** A tenant's request may have one more, which tells whether the list is complete. */
export const ATTACK_COUNT_MAX = 499;
const REFRESH_SECONDS = 5;
/** The server's traffic is shown from this long before an attack to this long after it. */
const MARGIN_MS = 300_000;

const formatVectors = (attack) => attack.vectors.map(({name}) => formatVector(name)).join(", ") || "Unclassified";

/** An exported table has no age, which would become wrong. */
export function createAttackTable(attacks, emptyText, {showsAge = true} = {}) {
  const describeStart = (attack) =>
    createTwoLines(
      [
        createLink(formatTime(attack.start), `attacks/${attack.id}`),
        " ",
        attack.is_active && createBadge("Active", "bad"),
      ],
      showsAge && formatAge(attack.start),
    );
  const describeTarget = (attack) =>
    createTwoLines(attack.server_name || (attack.kind === "prefix" ? "Many addresses" : "No single server"), [
      createAddress(attack.target),
      attack.tenant && ` · ${attack.tenant}`,
    ]);
  return createTable(
    [
      ["Start", describeStart, "title"],
      ["Target", describeTarget, "wide"],
      ["Type", formatVectors],
      ["Duration", (attack) => formatDuration(attack.duration_seconds), "number"],
      [
        "Peak",
        (attack) =>
          createTwoLines(
            formatQuantity(attack.peak_bits_per_second, "bit/s"),
            formatQuantity(attack.peak_packets_per_second, "pps"),
          ),
        "number",
      ],
      ["Stopped", (attack) => formatShare(attack.stopped_packets, attack.packets), "number"],
    ],
    attacks,
    emptyText,
  );
}

/** Returns a list of the attacks that `path` answers for `query`, which grows on request. */
export function createAttackList(page, path, query, emptyText, pageSize = PAGE_SIZE) {
  let limit = pageSize;
  const showMore = () => {
    limit = Math.min(Math.max(2 * limit, PAGE_SIZE), ATTACK_COUNT_MAX);
    return loader.reload();
  };
  const createMore = () =>
    limit < ATTACK_COUNT_MAX
      ? createButton("Show more", showMore, "more")
      : createNote("There are older attacks. Filter by server or time to see them.");
  const loader = createLoader(
    page.signal,
    () => page.fetchJson(path, {...query, limit: limit + 1}),
    ({attacks}) => [createAttackTable(attacks.slice(0, limit), emptyText), attacks.length > limit && createMore()],
    () => limit <= PAGE_SIZE && REFRESH_SECONDS,
  );
  return loader;
}

export function renderAttacksPage(page) {
  const {search = "", since = "", at = ""} = page.query;
  const periods = [
    ["", "Any time"],
    ["15m", "Last 15 minutes"],
    ["3h", "Last 3 hours"],
    ["1d", "Last day"],
    ["7d", "Last 7 days"],
  ];
  const form = createForm(
    [
      createField(page.token.tenant ? "Server, address or type" : "Server, customer, address or type", "search", {
        value: search,
        type: "search",
      }),
      createSelect("Period", "since", periods, since),
      createField("Or within 30 minutes of", "at", {value: at, type: "datetime-local"}),
    ],
    "Filter",
    (values) => location.assign(formatLocation("attacks", values)),
  );
  const time = Date.parse(at);
  const period = time ? {since: formatUtcTime(time - 1_800_000), until: formatUtcTime(time + 1_800_000)} : {since};
  return [
    createHeading("Attacks", "Active attacks first, then the newest."),
    createElement(
      "section.card",
      form,
      createAttackList(
        page,
        "attacks",
        {search, ...period},
        search || since || at ? "No attack matches." : "No attack is recorded.",
      ),
    ),
  ];
}

/** Returns the server's traffic around the attack, or null if the server is gone or has another owner now. */
async function fetchServerTraffic(page, attack) {
  if (!attack.server_name) return null;
  try {
    const path = getServerPath(attack.server_name);
    const since = formatUtcTime(Date.parse(attack.start) - MARGIN_MS);
    const series = await page.fetchJson(`${path}/traffic`, {
      since,
      until: attack.end && formatUtcTime(Date.parse(attack.end) + MARGIN_MS),
    });
    return series.tenant === attack.tenant ? series : null;
  } catch (error) {
    if (error.status === 403 || error.status === 404) return null;
    throw error;
  }
}

async function fetchAttack(page, id, query) {
  const attack = await page.fetchJson(`attacks/${encodeURIComponent(id)}`, query);
  return {...attack, server_traffic: await fetchServerTraffic(page, attack)};
}

function renderAttackHeading(attack, ...actions) {
  const server = attack.server_traffic
    ? createLink(attack.server_name, getServerPath(attack.server_name))
    : attack.server_name;
  return createHeading(
    [
      "Attack on ",
      server || attack.target,
      " ",
      attack.is_active ? createBadge("Active", "bad") : createBadge("Ended"),
    ],
    [createAddress(attack.target), attack.tenant && ` · ${attack.tenant}`, ` · ${formatFullTime(attack.start)}`],
    actions,
  );
}

function renderAttackFigures(attack) {
  const createShareTable = (title, rows, format, emptyText) =>
    createTable(
      [
        [title, (row) => format(row.name), "title"],
        ["Packets", (row) => formatQuantity(row.packets), "number"],
        ["Share", (row) => formatShare(row.share, 1), "number"],
      ],
      rows,
      emptyText,
    );
  const {new_sessions: sessionCount, strong_sessions: strongCount} = attack.joins;
  return [
    attack.observed_packets > 0 &&
      createElement(
        "p.banner.warning",
        `${formatQuantity(attack.observed_packets)} hostile packets were forwarded, because the target was in observe mode.`,
      ),
    createTiles([
      [
        "Peak",
        formatQuantity(attack.peak_bits_per_second, "bit/s"),
        formatQuantity(attack.peak_packets_per_second, "pps"),
      ],
      ["Duration", formatDuration(attack.duration_seconds), formatVectors(attack)],
      [
        "Stopped",
        formatShare(attack.stopped_packets, attack.packets),
        `${formatQuantity(attack.stopped_packets)} of ${formatQuantity(attack.packets)} packets`,
      ],
      [
        "Players who joined",
        formatCount(strongCount ?? sessionCount),
        sessionCount > strongCount
          ? `And ${formatCount(sessionCount - strongCount)} that a flood could forge`
          : "During the attack",
      ],
    ]),
    createCard("Attack traffic", [
      createCharts(attack.traffic, "A version before 0.3.0 recorded this attack, without its course."),
      createNote(
        "Packets without a session. Some are forwarded, within the server's budget, because a joining player's first packets look the same.",
      ),
    ]),
    attack.server_traffic?.points.length > 0 &&
      createCard("All traffic of the server", [
        createCharts(attack.server_traffic),
        createNote("With connected players. Select Dropped in the legend to hide the flood."),
      ]),
    createCard("Why packets were dropped", createReasonTable(attack.stop_reasons)),
    createElement(
      "div.columns",
      createCard("Types", createShareTable("Type", attack.vectors, formatVector, "No type stands out.")),
      attack.top_sources &&
        createCard("Top sources", [
          createShareTable(
            "Address",
            attack.top_sources,
            createAddress,
            "No address stands out, as in a flood from random addresses.",
          ),
          attack.top_sources.length > 0 && createNote("An attacker can forge these addresses."),
        ]),
      attack.blocked_sources.length > 0 &&
        createCard("Blocked sources", createShareTable("Address", attack.blocked_sources, createAddress)),
      !attack.server_name &&
        createCard(
          "Top destinations",
          createShareTable("Address", attack.top_destinations, createAddress, "No address stands out."),
        ),
    ),
    createNote(`Attack ${attack.id}`),
  ];
}

export function renderAttackPage(page, id) {
  const renderAttack = (attack) => [
    renderAttackHeading(
      attack,
      attack.server_name &&
        createExportButtons(
          `Attack ${attack.server_name} ${attack.id}`,
          () => fetchAttack(page, id, {for_customer: 1}),
          (exported) => [renderAttackHeading(exported), renderAttackFigures(exported)],
        ),
    ),
    !attack.server_name &&
      createElement(
        "p.banner",
        "This attack has no single customer, so it has no export. A server's page exports that server's share.",
      ),
    renderAttackFigures(attack),
  ];
  return createLoader(
    page.signal,
    () => fetchAttack(page, id),
    renderAttack,
    (attack) => attack.is_active && REFRESH_SECONDS,
  );
}
