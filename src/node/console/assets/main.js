// Signs in, and shows the page that the location's fragment names.

import {hasToken, removeToken, sendRequest, storeToken} from "./api.js";
import {createAttackList, renderAttackPage, renderAttacksPage} from "./attacks.js";
import {
  createButton,
  createCard,
  createChoices,
  createElement,
  createErrorNote,
  createField,
  createForm,
  createHeading,
  createLink,
  createLoader,
  createNote,
  formatLocation,
  replaceContent,
} from "./elements.js";
import {createLookUpForm, renderPlayerPage} from "./players.js";
import {renderBlocksPage} from "./rules.js";
import {createServerList, renderServerPage, renderServersPage} from "./servers.js";
import {createPeriodChoices, getPeriod, getRefreshSeconds, renderTraffic} from "./traffic.js";

const PREVIEW_SIZE = 8;
const header = document.getElementById("header"),
  main = document.getElementById("main");

/** The reply of /v1/token, or null before the sign-in. */
let token = null;
/** Ends the requests and timers of the page that is shown. */
let pageController = new AbortController();

function renderOverviewPage(page) {
  return [
    createHeading("Overview", token.tenant ? `The servers of ${token.tenant}.` : "The whole site."),
    !token.tenant &&
      createLoader(
        page.signal,
        () => page.fetchJson("traffic", {since: getPeriod(page)}),
        (series) => renderTraffic(series, createPeriodChoices(page)),
        getRefreshSeconds,
      ),
    createCard(
      "Latest attacks",
      createAttackList(page, "attacks", {}, "No attack is recorded.", PREVIEW_SIZE),
      createLink("All attacks", "attacks"),
    ),
    createCard("Servers", createServerList(page, "", PREVIEW_SIZE), createLink("All servers", "servers")),
  ];
}

function renderSearchPage(page) {
  const {search = ""} = page.query;
  const mayBeAddress = /^(\d+\.){3}\d+(:\d+)?$|^\[?[\da-f]*:[\da-f]*:[\da-f:.\]]*$/i.test(search);
  return [
    createHeading("Search", ["Results for ", createElement("strong", search)]),
    createCard("Servers", createServerList(page, search, PREVIEW_SIZE)),
    createCard(
      "Attacks",
      createAttackList(page, "attacks", {search}, "No attack matches."),
      createLink("Filter by time", "attacks", {search}),
    ),
    mayBeAddress && createCard("Is it a player's address?", createLookUpForm(search)),
  ];
}

/** [pattern of the path, title, render]. `render` gets the page and the pattern's groups. */
const ROUTES = [
  [/^$/, "Overview", renderOverviewPage],
  [/^search$/, "Search", renderSearchPage],
  [/^attacks$/, "Attacks", renderAttacksPage],
  [/^attacks\/([^/]+)$/, "Attack", renderAttackPage],
  [/^servers$/, "Servers", renderServersPage],
  [/^servers\/([^/]+)(\/players|\/rules)?$/, "Server", renderServerPage],
  [/^player$/, "Player look-up", renderPlayerPage],
  [/^blocks$/, "Site blocks", renderBlocksPage],
];

const createLogo = () =>
  createElement("a.logo", {href: "#/"}, createElement("img", {src: "console/icon.svg", alt: ""}), "Seawall");

/** Also shows the page anew if it is the current one. */
function openLocation(fragment) {
  if (location.hash === fragment) showPage();
  else location.assign(fragment);
}

function renderHeader(page) {
  const sections = [
    ["", "Overview"],
    ["attacks", "Attacks"],
    ["servers", "Servers"],
    ["player", "Player look-up"],
  ];
  if (!token.tenant) sections.push(["blocks", "Blocks"]);
  const input = createElement("input", {
    type: "search",
    ariaLabel: "Search",
    autocapitalize: "off",
    value: page.path === "search" ? (page.query.search ?? "") : "",
    placeholder: token.tenant ? "Search servers and attacks" : "Search customers, servers, addresses",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    openLocation(formatLocation("search", {search: input.value.trim()}));
  };
  return [
    createLogo(),
    createChoices(
      "sections",
      sections.map(([path, text]) => [text, formatLocation(path), path === page.path.split("/")[0]]),
    ),
    createElement("form", {role: "search", onsubmit}, input),
    createElement(
      "div.identity",
      createElement("span", token.name),
      createButton("Sign out", () => showSignIn()),
    ),
  ];
}

function showPage() {
  if (!token) return;
  pageController.abort();
  pageController = new AbortController();
  const {signal} = pageController;
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)(.*)$/);
  const page = {
    path,
    token,
    signal,
    openLocation,
    query: Object.fromEntries(new URLSearchParams(query)),
    fetchJson: (apiPath, parameters) => sendRequest(apiPath, parameters, {signal}),
  };
  replaceContent(header, renderHeader(page));
  try {
    const route = ROUTES.find(([pattern]) => pattern.test(path));
    if (!route) throw new Error("the console has no such page");
    const [pattern, title, render] = route;
    const names = path
      .match(pattern)
      .slice(1)
      .map((name) => name && decodeURIComponent(name));
    document.title = `${names[0] ?? title} · Seawall`;
    replaceContent(main, render(page, ...names));
  } catch (error) {
    replaceContent(main, createErrorNote(error));
  }
  scrollTo(0, 0);
}

async function signIn() {
  token = await sendRequest("token");
  showPage();
}

function showSignIn(error) {
  token = null;
  removeToken();
  pageController.abort();
  document.title = "Sign in · Seawall";
  const field = createField("Token", "token", {type: "password", required: true, autocomplete: "current-password"});
  const submit = (values) => {
    if (/[^!-~]/.test(values.token)) throw new Error("a token has no spaces or special characters; paste it again");
    storeToken(values.token);
    return signIn();
  };
  replaceContent(header);
  replaceContent(
    main,
    createElement(
      "section.card.sign-in",
      createLogo(),
      createElement("h1", "Sign in"),
      createForm(field, "Sign in", submit),
      error && createErrorNote(error),
      createNote(
        "Your host gives you a token. Operators make one with ",
        createElement("code", "seawall tokens create"),
        ".",
      ),
    ),
  );
  field.focus();
}

addEventListener("hashchange", showPage);
addEventListener("unauthorized", () => showSignIn(new Error("the token is wrong, expired or revoked")));
if (hasToken()) signIn().catch((error) => error.status !== 401 && showSignIn(error));
else showSignIn();
