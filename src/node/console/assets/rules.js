// A server's own blocks and rules, and the site's timed blocks.

import {getServerPath, sendRequest} from "./api.js";
import {
  createAddress,
  createButton,
  createCard,
  createElement,
  createField,
  createForm,
  createHeading,
  createLoader,
  createNote,
  createSelect,
  createTable,
  createTwoLines,
  formatLocation,
} from "./elements.js";
import {formatCount, formatPlural, formatTime, formatUtcTime} from "./format.js";

const BLOCK_COUNT_MAX = 100;
/** [seconds, text] */
const DURATIONS = [
  ["600", "10 minutes"],
  ["3600", "1 hour"],
  ["86400", "1 day"],
  ["604800", "7 days"],
  ["2592000", "30 days"],
];

const splitList = (text) => text.split(/[\s,;]+/).filter(Boolean);
const formatList = (values) => [values].flat().join(", ");

/** As verdicts name it. */
const getRuleName = (rule, index) => rule.name ?? `rule-${index + 1}`;
export const findRule = (rules, name) => rules.find((rule, index) => getRuleName(rule, index) === name);

export function describeRule(rule) {
  const conditions = [
    [rule.protocol, "over"],
    [rule.source, "from"],
    [rule.source_not, rule.source?.length ? "except" : "from everyone except"],
    [rule.source_port, "with source port"],
    [rule.destination_port, "to port"],
    [rule.length, "with length"],
    [rule.payload, `with payload at offset ${rule.payload_offset ?? 0}`],
  ]
    .filter(([value]) => value != null && value.length !== 0)
    .map(([value, words]) => `${words} ${formatList(value)}`);
  return `${rule.action === "block" ? "Drops all packets" : "Refuses new connections"} ${conditions.join(" ")}`.trimEnd();
}

export function renderRulesTab(page, server) {
  const path = `${getServerPath(server.name)}/rules`;
  let current = null;
  /** Fails if someone else has changed the rules since they were shown, and then shows the new ones. */
  const saveRules = async (changeRules) => {
    if (!current) throw new Error("the server's rules have not been loaded");
    const body = {rules_version: current.rules_version, rules: changeRules(current.rules)};
    await sendRequest(path, {}, {method: "PUT", body}).finally(loader.reload);
  };
  const addRule = async (rule, form) => {
    const stated = Object.entries(rule).filter(([, value]) => value != null && value.length !== 0);
    await saveRules((rules) => [...rules, Object.fromEntries(stated)]);
    form.reset();
  };
  const renderRules = (reply) => {
    current = reply;
    return createTable(
      [
        [
          "Rule",
          (rule, index) => createTwoLines(createElement("strong", getRuleName(rule, index)), describeRule(rule)),
          "wide",
        ],
        ["Ends", ({until}) => (until ? formatTime(until) : "Never")],
        [
          "",
          (rule) => createButton("Remove", () => saveRules((rules) => rules.filter((other) => other !== rule))),
          "number unlabelled",
        ],
      ],
      reply.rules,
      "This server has no block or rule of its own.",
    );
  };
  const loader = createLoader(page.signal, () => page.fetchJson(path), renderRules);
  const addBlock = ({source, seconds}, form) =>
    addRule(
      {action: "block", source: splitList(source), until: seconds && formatUtcTime(Date.now() + 1000 * seconds)},
      form,
    );
  const addCustomRule = ({name, action, selection, protocol, ...lists}, form) => {
    const [sources, ports, sourcePorts] = [lists.sources, lists.ports, lists.sourcePorts].map(splitList);
    if (
      sources.length === 0 &&
      (selection === "source_not" || (!protocol && ports.length + sourcePorts.length === 0))
    ) {
      throw new Error("enter the addresses; without them, the rule would refuse every player");
    }
    return addRule(
      {name, action, protocol, [selection]: sources, destination_port: ports, source_port: sourcePorts},
      form,
    );
  };
  return [
    createCard("Blocks and rules of this server", loader),
    createCard("Block an address", [
      createForm(
        [
          createField("Addresses or networks", "source", {
            required: true,
            pattern: ".*\\w.*",
            value: page.query.block ?? "",
            placeholder: "203.0.113.7",
          }),
          createSelect("For", "seconds", [...DURATIONS, ["", "Until removed"]], "3600"),
        ],
        "Block",
        addBlock,
      ),
      createNote("A block also disconnects players who are already on the server."),
    ]),
    createCard("Add a rule", [
      createForm(
        [
          createSelect("Action", "action", [
            ["deny", "Refuse new connections"],
            ["block", "Drop all packets"],
          ]),
          createSelect("From", "selection", [
            ["source", "These addresses"],
            ["source_not", "Everyone except these"],
          ]),
          createField("Addresses or networks", "sources", {placeholder: "Any, or 203.0.113.0/24"}),
          createSelect("Protocol", "protocol", [
            ["", "Any"],
            ["udp", "UDP"],
            ["tcp", "TCP"],
          ]),
          createField("To ports", "ports", {placeholder: "Any, or 27015-27020"}),
          createField("From ports", "sourcePorts", {placeholder: "Any, or 123"}),
          createField("Name", "name", {placeholder: "Optional"}),
        ],
        "Add rule",
        addCustomRule,
      ),
      createNote(
        "Rules only restrict, and affect no other server. For a private server, refuse everyone except your players.",
      ),
    ]),
  ];
}

export function renderBlocksPage(page) {
  const {search = ""} = page.query;
  const changeBlocks = (path, query) => sendRequest(path, query, {method: "POST"}).finally(loader.reload);
  const describeTarget = ({destination, destination_port: ports}) =>
    destination.length === 0
      ? "All servers"
      : [createAddress(formatList(destination)), ports.length > 0 && ` port ${formatList(ports)}`];
  const renderBlocks = ({blocks}) => {
    const matches = blocks.filter((block) =>
      [block.name, ...block.source, ...block.destination].some((text) => text.includes(search)),
    );
    const createUnblockButton = ({source: [source]}) => {
      const count = blocks.filter((block) => block.source[0] === source).length;
      return createButton(count > 1 ? `End all ${formatCount(count)} of this source` : "Unblock", () =>
        changeBlocks("rules/unblock", {source}),
      );
    };
    return [
      createTable(
        [
          [
            "Source",
            (block) => [
              createAddress(formatList(block.source)),
              block.source_port && ` port ${formatList(block.source_port)}`,
            ],
            "title",
          ],
          ["At", describeTarget],
          ["Until", (block) => formatTime(block.until)],
          ["", createUnblockButton, "number unlabelled"],
        ],
        matches.slice(0, BLOCK_COUNT_MAX),
        search ? "No timed block matches. A block without an end is in the rule file." : "No source is blocked.",
      ),
      matches.length > BLOCK_COUNT_MAX &&
        createNote(`${BLOCK_COUNT_MAX} of ${formatPlural(matches.length, "block")}. Filter to see others.`),
    ];
  };
  const loader = createLoader(page.signal, () => page.fetchJson("rules/blocks"), renderBlocks);
  const addBlock = async ({source, seconds, server}, form) => {
    await changeBlocks("rules/block", {source, server, for: `${seconds}s`});
    form.reset();
  };
  return [
    createHeading("Site blocks", "The operator's timed blocks. A customer's own are on the server's page."),
    createCard(
      "Block an address",
      createForm(
        [
          createField("Address or network", "source", {required: true, placeholder: "203.0.113.7"}),
          createField("At server", "server", {placeholder: "All servers"}),
          createSelect("For", "seconds", DURATIONS, "3600"),
        ],
        "Block",
        addBlock,
      ),
    ),
    createCard("Active blocks", [
      createForm(createField("Address", "search", {value: search, type: "search"}), "Filter", (values) =>
        location.assign(formatLocation("blocks", values)),
      ),
      loader,
    ]),
  ];
}
