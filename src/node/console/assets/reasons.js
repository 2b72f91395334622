// The reasons of docs/verdicts.md, explained for someone who supports a customer.

import {createElement, createTable, createTwoLines} from "./elements.js";
import {capitalizeText, formatQuantity, formatShare} from "./format.js";

const RETRY = "Connected players are not affected, and a player who retries is preferred.";

/** [title, explanation] */
const REASONS = {
  challenged: [
    "Challenged",
    "Seawall answered in place of the server to test the sender. A real client passes by itself.",
  ],
  answered: [
    "Answered from the cache",
    "Seawall answered a server browser's query, so that the flood of queries did not reach the server.",
  ],
  challenge_answer: ["Answer to a challenge", "A client proved its address. That answer is not meant for the server."],
  malformed: ["Malformed packet", "A header is truncated or invalid. No real client sends such packets."],
  no_rule_set: ["Filter was starting", "A filter received the packet before it had its rules. This is no attack."],
  not_protected: ["Address not protected", "The destination is in no protected prefix of this site."],
  forged_source: ["Forged source", "The packet came from the Internet, but claims an address of this site."],
  block_rule: [
    "Blocked by the operator",
    "A block of the site drops every packet of this sender, also in a running session. Only the operator can end it.",
  ],
  deny_rule: [
    "Denied by a site rule",
    "A rule of the operator refuses new connections with these addresses, ports or contents.",
  ],
  customer_rule: [
    "Refused by the server's own rule",
    "One of this server's blocks or rules matches. They are on the server's page, under Rules.",
  ],
  rate_limit: [
    "Site rate limit",
    "A rule of the operator limits the rate of such packets, and that rate was exceeded.",
  ],
  session_cap: ["Player sends too fast", "A connected client exceeded the rate that one session may have."],
  closed_port: [
    "Closed port",
    "The server has no service at this port. If players need the port, add it to the server.",
  ],
  other_protocol: ["Unsupported protocol", "The packet is not TCP, UDP or ICMP, and no rule allows it."],
  invalid_tcp_flags: ["Invalid TCP flags", "No real client sends this combination of flags."],
  unrelated_fragment: [
    "Stray fragment",
    "The rest of the datagram did not arrive or was dropped. This is typical of reflection attacks.",
  ],
  unrelated_icmp: ["Unrelated ICMP", "The message is no ping and concerns no connection of the server."],
  invalid_first_packet: [
    "Not the game's protocol",
    "An unknown sender did not start as the game's clients do, or used the port of a reflector such as NTP.",
  ],
  prerequisite: [
    "Retry or TCP session required",
    "This game's profile admits a new client after a retry or after its TCP connection. A real client does that by itself.",
  ],
  source_blocked: [
    "Too many connections per minute",
    "This address opened connections too fast, and is blocked at this service for a time. For a proxy, the operator can add an exemption.",
  ],
  source_connections: [
    "Too many open connections",
    "This address already has the most connections that one may have. For a proxy, the operator can add an exemption.",
  ],
  source_burst: [
    "Burst of connections",
    "This address started many connections at once. A retry succeeds shortly afterwards.",
  ],
  source_allowance: [
    "Too many attempts in a flood",
    "The service was flooded, and this address had used up its attempts. It gets more after a pause.",
  ],
  flow_budget: [
    "Flood of new connections",
    `More new connections arrived than the service admits per second. ${RETRY}`,
  ],
  packet_budget: [
    "Flood of unconfirmed traffic",
    "Senders that had completed no handshake exceeded the service's rate. Connected players are not affected.",
  ],
  active_flow_budget: [
    "Too much traffic without a session",
    "Confirmed connections that got no session exceeded the service's rate. The server may be at its limit of sessions.",
  ],
  expected_reply_budget: ["Too many replies", "Replies to the server's own requests exceeded their rate."],
  out_of_state_budget: [
    "TCP without a connection",
    "The packets belong to no known connection, as in an ACK or RST flood.",
  ],
  query_budget: [
    "Flood of queries",
    "More server browser queries arrived than the service admits per second. Connected players are not affected.",
  ],
  reflection_limit: ["Reflection prevented", "An answer to this query could have been used to flood someone else."],
  reply_budget: [
    "Unrequested replies",
    "The packets look like replies, but the server sent no request. This is typical of reflection attacks.",
  ],
  fragment_budget: ["Flood of fragments", "Fragments without a session exceeded the server's rate."],
  icmp_budget: ["Flood of pings", "ICMP exceeded the server's rate. A ping may fail while the game works."],
  site_budget: ["Site limit", `New traffic to all servers together exceeded a limit of the site. ${RETRY}`],
  overload: ["Filter overloaded", `A filter had no time left for this flooded service's new traffic. ${RETRY}`],
};

/** `description` is the API's technical text, for a reason that is not listed above. */
export function explainReason(name, description = "") {
  const [title, explanation] = Object.hasOwn(REASONS, name) ? REASONS[name] : [name, capitalizeText(description)];
  return {title, explanation};
}

/** `reasons` have `packets` and a `name`, which may end with the rule in parentheses. */
export function createReasonTable(reasons) {
  const total = reasons.reduce((sum, reason) => sum + reason.packets, 0);
  const describeReason = ({name, description}) => {
    const {title, explanation} = explainReason(name.split(" ")[0], description);
    return createTwoLines([createElement("strong", title), " ", createElement("code", name)], explanation);
  };
  return createTable(
    [
      ["Reason", describeReason, "wide"],
      ["Packets", (reason) => formatQuantity(reason.packets), "number"],
      [
        "Share",
        (reason) => [formatShare(reason.packets, total), createElement("meter", {value: reason.packets / total})],
        "number",
      ],
    ],
    reasons,
    "No packet was dropped.",
  );
}

const ACRONYMS = /\b(ack|cldap|dns|gre|icmp|mdns|ntp|rst|snmp|ssdp|syn|tcp|udp|ws)\b/g;

/** Returns a text such as "NTP reflection". */
export const formatVector = (name) =>
  capitalizeText(name.replaceAll("_", " ").replace(ACRONYMS, (word) => word.toUpperCase()));
