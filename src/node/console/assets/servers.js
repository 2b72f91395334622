// The list of servers, and the page of one.

import {getServerPath} from "./api.js";
import {ATTACK_COUNT_MAX, createAttackList, createAttackTable} from "./attacks.js";
import {
  createAddress,
  createBadge,
  createButton,
  createCard,
  createChoices,
  createElement,
  createField,
  createForm,
  createHeading,
  createLink,
  createLoader,
  createNote,
  createTable,
  formatLocation,
} from "./elements.js";
import {createExportButtons} from "./export.js";
import {formatCount, formatFullTime, formatPlural} from "./format.js";
import {renderPlayersTab} from "./players.js";
import {renderRulesTab} from "./rules.js";
import {createPeriodChoices, getPeriod, getRefreshSeconds, renderDropReasons, renderTraffic} from "./traffic.js";

const PAGE_SIZE = 50;

const describeAddress = ({address, services}) => [createAddress(address), ` ${services.join(", ")}`];

const isOnDemand = (server) => server.addresses.some((entry) => entry.is_on_demand);

function createModeBadge(server) {
  const mode = server.addresses.map((entry) => entry.mode).find((name) => name !== "enforce");
  return mode
    ? createBadge(`Mode ${mode}: nothing is dropped`, "warning")
    : createBadge(isOnDemand(server) ? "On demand" : "Enforced", "good");
}

export function createServerList(page, search, pageSize = PAGE_SIZE) {
  let offset = 0;
  const createPageButton = (text, change) =>
    createButton(text, () => {
      offset += change;
      return loader.reload();
    });
  const renderServers = ({servers, match_count: matchCount}) => [
    createTable(
      [
        ["Server", (server) => createLink(server.name, getServerPath(server.name)), "title"],
        ...(page.token.tenant ? [] : [["Customer", (server) => server.tenant]]),
        ["Address", (server) => server.addresses.map((entry) => createElement("div", describeAddress(entry))), "wide"],
        ["Rules", (server) => formatCount(server.rule_count), "number"],
        ["Mode", createModeBadge, "unlabelled"],
      ],
      servers,
      search ? "No server matches." : "No named server is listed.",
    ),
    matchCount > pageSize &&
      createElement(
        "div.pages",
        createNote(
          `${formatCount(offset + 1)} to ${formatCount(offset + servers.length)} of ${formatPlural(matchCount, "server")}`,
        ),
        offset > 0 && createPageButton("Previous", -pageSize),
        offset + pageSize < matchCount && createPageButton("Next", pageSize),
      ),
  ];
  const loader = createLoader(
    page.signal,
    () => page.fetchJson("servers", {search, limit: pageSize, offset}),
    renderServers,
  );
  return loader;
}

export function renderServersPage(page) {
  const field = createField(page.token.tenant ? "Name or address" : "Name, customer or address", "search", {
    value: page.query.search ?? "",
    type: "search",
  });
  return [
    createHeading("Servers", "Select a server for its traffic, attacks, players and rules."),
    createElement(
      "section.card",
      createForm(field, "Filter", (values) => location.assign(formatLocation("servers", values))),
      createServerList(page, page.query.search),
    ),
  ];
}

function renderServerHeading(server, ...actions) {
  const addresses = server.addresses.map((entry, index) => [index > 0 && " · ", describeAddress(entry)]);
  return [
    createHeading(
      [server.name, " ", createModeBadge(server)],
      [addresses, server.tenant && ` · ${server.tenant}`],
      actions,
    ),
    isOnDemand(server) &&
      createElement(
        "p.banner.warning",
        "This server is filtered on demand: during an attack, while it has rules of its own, and while a block " +
          "matches one of its players. At other times nothing is dropped, and a trace shows no packets.",
      ),
  ];
}

function createServerExportButtons(page, server) {
  const path = getServerPath(server.name),
    since = getPeriod(page);
  const loadData = async () => {
    const {attacks} = await page.fetchJson(`${path}/attacks`, {since, limit: ATTACK_COUNT_MAX + 1});
    if (attacks.length > ATTACK_COUNT_MAX)
      throw new Error(`the period has over ${ATTACK_COUNT_MAX} attacks; select a shorter one`);
    return {server: await page.fetchJson(path), traffic: await page.fetchJson(`${path}/traffic`, {since}), attacks};
  };
  return createExportButtons(`Traffic ${server.name}`, loadData, (data) => [
    renderServerHeading(data.server),
    createNote(`${formatFullTime(data.traffic.since)} to ${formatFullTime(data.traffic.until)}`),
    renderTraffic(data.traffic),
    renderDropReasons(data.traffic),
    createCard("Attacks", createAttackTable(data.attacks, "No attack is recorded in this period.", {showsAge: false})),
  ]);
}

function renderTrafficTab(page, server) {
  const path = getServerPath(server.name);
  const addressLinks = page.token.tenant
    ? []
    : server.addresses.map(({address}) => createLink(`All attacks on ${address}`, "attacks", {search: address}));
  return [
    createLoader(
      page.signal,
      () => page.fetchJson(`${path}/traffic`, {since: getPeriod(page)}),
      (series) => [renderTraffic(series, createPeriodChoices(page)), renderDropReasons(series)],
      getRefreshSeconds,
    ),
    createCard(
      "Attacks",
      createAttackList(page, `${path}/attacks`, {}, "No attack on this server is recorded.", 10),
      addressLinks,
    ),
  ];
}

const TABS = {
  "": ["Traffic and attacks", renderTrafficTab],
  "/players": ["Players", renderPlayersTab],
  "/rules": ["Blocks and rules", renderRulesTab],
};

export function renderServerPage(page, name, tab = "") {
  const path = getServerPath(name);
  return createLoader(
    page.signal,
    () => page.fetchJson(path),
    (server) => [
      renderServerHeading(server, tab === "" && createServerExportButtons(page, server)),
      createChoices(
        "tabs",
        Object.entries(TABS).map(([suffix, [text]]) => [text, formatLocation(path + suffix), suffix === tab]),
      ),
      TABS[tab][1](page, server),
    ],
  );
}
