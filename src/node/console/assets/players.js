// Answers why a player is refused, from the sessions, a test packet and a trace of the player's own packets.

import {getServerPath, sendRequest} from "./api.js";
import {
  createAddress,
  createBadge,
  createButton,
  createCard,
  createElement,
  createEmptyNote,
  createField,
  createForm,
  createHeading,
  createLink,
  createLoader,
  createNote,
  createTable,
  createTwoLines,
  formatLocation,
  replaceContent,
} from "./elements.js";
import {formatCount, formatFullTime, formatPlural} from "./format.js";
import {explainReason} from "./reasons.js";
import {describeRule, findRule} from "./rules.js";

const TRACE_SECONDS = 10;
const SESSION_COUNT_MAX = 100;

const createClientField = (value = "") =>
  createField("Player's IP address", "client", {value, required: true, placeholder: "203.0.113.7"});

/** `row` is a verdict of `explain` or `trace`. */
function describeVerdict(row, rules) {
  if (!row.is_refusal && row.verdict.startsWith("forward")) return createBadge("Let in", "good");
  const {title, explanation} = explainReason(row.reason, row.description);
  const ownRule = row.reason === "customer_rule" && findRule(rules, row.rule);
  const until = row.until ?? ownRule?.until;
  const badge = row.is_observed
    ? createBadge("Let in by observe mode", "warning")
    : row.is_refusal && createBadge("Refused", "bad");
  return createTwoLines(
    [badge, " ", createElement("strong", title), " ", row.rule && createElement("code", `rule ${row.rule}`)],
    [ownRule ? `${describeRule(ownRule)}.` : explanation, until && ` It ends on ${formatFullTime(until)}.`],
  );
}

/** Returns the banner that answers the question. `attacks` are the active ones, whose limits no test packet meets. */
function summarizeLookUp(page, server, {client, source, services}, sessionCount, attacks) {
  const refusals = services.filter((row) => row.is_refusal && !row.is_observed);
  const createBanner = (level, title, ...text) =>
    createElement(`div.banner.${level}`, {role: "status"}, createElement("strong", title), createElement("p", text));
  if (services.length === 0)
    return createBanner(
      "bad",
      `${client} cannot reach this server.`,
      "The server has no service at an address of that IP version.",
    );
  if (refusals.length === 0) {
    const advice = `The player has ${formatPlural(sessionCount, "session")} with this server. If joining fails, trace an attempt below.`;
    if (attacks.some((attack) => attack.blocked_sources.some(({name}) => name === source))) {
      const {title, explanation} = explainReason("source_blocked");
      return createBanner(
        "bad",
        `${client} was blocked during the current attack. ${title}.`,
        explanation,
        " ",
        advice,
      );
    }
    if (attacks.length === 0) return createBanner("good", `No block or rule refuses ${client}.`, advice);
    return createBanner(
      "warning",
      `No block or rule refuses ${client}, but the server is under attack.`,
      "New players may need several attempts. ",
      advice,
      " ",
      createLink("Open the attack", `attacks/${attacks[0].id}`),
    );
  }
  const {title, explanation} = explainReason(refusals[0].reason, refusals[0].description);
  const scope = refusals.length < services.length ? ` at ${refusals.length} of ${services.length} services` : "";
  const isAlwaysApplied = ["customer_rule", "block_rule"].includes(refusals[0].reason); // These divert the server.
  const isConditional = !isAlwaysApplied && server.addresses.some((entry) => entry.is_on_demand);
  const condition = isConditional ? " while the server is diverted" : "";
  const remedies = {
    customer_rule: createLink("Open the server's rules", `${getServerPath(server.name)}/rules`),
    block_rule: !page.token.tenant && createLink("Open the site's blocks", "blocks", {search: refusals[0].rule}),
  };
  return createBanner(
    "bad",
    `${client} is refused${scope}${condition}. ${title}.`,
    explanation,
    " ",
    remedies[refusals[0].reason],
  );
}

function createSessionTable({sessions, match_count: matchCount}, server, emptyText) {
  const createLookUpLink = (client) =>
    createLink(createAddress(client), `${getServerPath(server.name)}/players`, {client});
  return [
    createTable(
      [
        ["Player", (session) => createLookUpLink(session.client), "title"],
        ["Service", (session) => [`${session.protocol} `, createAddress(session.server)]],
        ["Proof", (session) => session.proof],
      ],
      sessions,
      emptyText,
    ),
    matchCount > sessions.length &&
      createNote(`${formatCount(sessions.length)} of ${formatPlural(matchCount, "session")}`),
  ];
}

function createTraceCard(page, server, client, rules) {
  const result = createElement(
    "div",
    createEmptyNote(`Start the trace, and let the player try to join within ${TRACE_SECONDS} seconds.`),
  );
  const runTrace = async () => {
    replaceContent(result, createEmptyNote(`Watching for ${TRACE_SECONDS} seconds. Let the player try to join now…`));
    const trace = await page
      .fetchJson(`${getServerPath(server.name)}/trace`, {client, duration: `${TRACE_SECONDS}s`})
      .finally(() => replaceContent(result));
    replaceContent(
      result,
      createTable(
        [
          ["Service", (row) => [`${row.protocol} `, createAddress(row.server)], "title"],
          ["Result", (row) => describeVerdict(row, rules), "wide"],
          ["Packets", (row) => formatCount(row.packets), "number"],
        ],
        trace.rows,
        "No packet of this player arrived for this server. Check the player's public address, and the address and port that they connect to.",
      ),
      trace.missing_filter_count > 0 &&
        createElement(
          "p.banner.warning",
          `${formatPlural(trace.missing_filter_count, "filter")} did not answer, so packets may be missing.`,
        ),
    );
  };
  return createCard("Trace a real attempt", result, createButton("Start trace", runTrace, "primary"));
}

function createLookUp(page, server, client) {
  const path = getServerPath(server.name);
  const fetchOptionalList = (name, query) =>
    page.fetchJson(`${path}/${name}`, query).then(
      (reply) => reply[name],
      (error) => {
        if (error.status === 403) return []; // The token lacks that scope.
        throw error;
      },
    );
  const loadFindings = () =>
    Promise.all([
      page.fetchJson(`${path}/explain`, {client}),
      page.fetchJson(`${path}/sessions`, {client, limit: SESSION_COUNT_MAX}),
      fetchOptionalList("rules"),
      fetchOptionalList("attacks", {active: 1}),
    ]);
  return createLoader(page.signal, loadFindings, ([explanation, sessions, rules, attacks]) => [
    summarizeLookUp(page, server, explanation, sessions.match_count, attacks),
    createCard("A new connection now", [
      createTable(
        [
          ["Service", (row) => [`${row.protocol} `, createAddress(row.server)], "title"],
          ["Result", (row) => describeVerdict(row, rules), "wide"],
        ],
        explanation.services,
        "There is no service to test.",
      ),
      createNote(
        "A filter classified one test packet per service. Only a trace shows the limits of floods and of single addresses, and rules about lengths, contents or source ports.",
      ),
    ]),
    createTraceCard(page, server, client, rules),
    createCard(
      "Sessions of this player",
      createSessionTable(sessions, server, "This player has no session with the server."),
      createLink("Block this player", `${path}/rules`, {block: explanation.client}),
    ),
  ]);
}

export function renderPlayersTab(page, server) {
  const {client} = page.query;
  const submit = (values) => page.openLocation(formatLocation(page.path, values));
  return [
    createCard("Why is a player refused?", createForm(createClientField(client), "Look up", submit)),
    client
      ? createLookUp(page, server, client)
      : createCard(
          "Sessions",
          createLoader(
            page.signal,
            () => page.fetchJson(`${getServerPath(server.name)}/sessions`, {limit: SESSION_COUNT_MAX}),
            (sessions) => createSessionTable(sessions, server, "The server has no session."),
          ),
        ),
  ];
}

/** Returns a form that opens the look-up at the one server that the user's text selects. */
export function createLookUpForm(client) {
  const choices = createElement("div.choices");
  const submit = async (values) => {
    const {servers, match_count: matchCount} = await sendRequest("servers", {search: values.server, limit: 20});
    const locateLookUp = ({name}) => formatLocation(`${getServerPath(name)}/players`, {client: values.client});
    const selected = matchCount === 1 ? servers[0] : servers.find((server) => server.name === values.server);
    if (selected) return location.assign(locateLookUp(selected));
    if (servers.length === 0) throw new Error(`no server matches "${values.server}"`);
    replaceContent(
      choices,
      createNote(`${formatPlural(matchCount, "server")} match. Select one, or type more of its name.`),
      servers.map((server) => createElement("a", {href: locateLookUp(server)}, server.name)),
    );
  };
  const serverField = createField("Server", "server", {placeholder: "Name or address:port"});
  return [createForm([createClientField(client), serverField], "Look up", submit), choices];
}

export const renderPlayerPage = (page) => [
  createHeading("Player look-up", "Find out why a player cannot join a server."),
  createCard("Why is a player refused?", createLookUpForm(page.query.client)),
];
