// The parts that pages are made of. Every value enters the page as a text node, so none is parsed as markup.

import {formatQuery} from "./api.js";
import {capitalizeText} from "./format.js";

const listChildren = (children) =>
  children.flat(Infinity).filter((child) => child != null && child !== false && child !== "");

/** `selector` is a tag with optional classes, such as "p.note". A first child that is a plain object has properties. */
export function createElement(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  element.append(...listChildren(children));
  return element;
}

export const replaceContent = (element, ...children) => element.replaceChildren(...listChildren(children));

/** `path` is a page of the console, with its names already encoded. */
export const formatLocation = (path, query = {}) => `#/${path}${formatQuery(query)}`;
export const createLink = (text, path, query) => createElement("a", {href: formatLocation(path, query)}, text);
export const createBadge = (text, level = "neutral") => createElement(`span.badge.${level}`, text);
export const createAddress = (text) => createElement("span.address", text);
export const createNote = (...children) => createElement("p.note", children);
export const createEmptyNote = (...children) => createElement("p.empty", children);
export const createErrorNote = (error) => createElement("p.banner.bad", {role: "alert"}, capitalizeText(error.message));

/** A cell with a second, smaller line. */
export const createTwoLines = (first, second) => createElement("div", first, createElement("div.detail", second));

export function createHeading(title, subtitle, ...actions) {
  return createElement(
    "div.heading",
    createElement("div", createElement("h1", title), createElement("p", subtitle)),
    createElement("div.actions", actions),
  );
}

export function createCard(title, content, ...actions) {
  return createElement(
    "section.card",
    createElement("div.card-heading", createElement("h2", title), createElement("div.actions", actions)),
    content,
  );
}

/** `tiles` are [title, value, detail]. */
export function createTiles(tiles) {
  return createElement(
    "dl.tiles",
    tiles.map(([title, value, detail]) =>
      createElement(
        "div",
        createElement("dt", title),
        createElement("dd", value),
        detail && createElement("dd.detail", detail),
      ),
    ),
  );
}

/** `columns` are [title, getContent, class]. On a phone, each row becomes a block with the titles as labels. */
export function createTable(columns, items, emptyText) {
  if (items.length === 0) return createEmptyNote(emptyText);
  const createCell = (tag, [title, , className = ""], content) => {
    const cell = createElement(tag, {className}, content);
    cell.dataset.title = title;
    return cell;
  };
  const createRow = (item, index) =>
    createElement(
      "tr",
      columns.map((column) => createCell("td", column, column[1](item, index))),
    );
  return createElement(
    "table",
    createElement(
      "thead",
      createElement(
        "tr",
        columns.map((column) => createCell("th", column, column[0])),
      ),
    ),
    createElement("tbody", items.map(createRow)),
  );
}

/** `choices` are [text, location, isCurrent]. `className` is "tabs" or "segments". */
export function createChoices(className, choices) {
  return createElement(
    `nav.${className}`,
    choices.map(([text, href, isCurrent]) => createElement("a", {href, ariaCurrent: isCurrent ? "page" : null}, text)),
  );
}

export function createField(label, name, properties = {}) {
  const defaults = {name, autocomplete: "off", autocapitalize: "off", spellcheck: false};
  return createElement("label", label, createElement("input", {...defaults, ...properties}));
}

/** `options` are [value, text]. */
export function createSelect(label, name, options, selectedValue) {
  return createElement(
    "label",
    label,
    createElement(
      "select",
      {name},
      options.map(([value, text]) => createElement("option", {value, selected: value === selectedValue}, text)),
    ),
  );
}

/** Runs `action` with `button` disabled, and shows its failure at the end of `container`. */
async function runAction(button, container, action) {
  container.querySelector(":scope > [role=alert]")?.remove();
  button.disabled = true;
  try {
    await action();
  } catch (error) {
    container.append(createErrorNote(error));
  }
  button.disabled = false;
}

export function createButton(text, action, className = "") {
  const button = createElement("button", {type: "button", className}, text);
  button.onclick = () => runAction(button, button.closest("section, .heading") ?? button.parentElement, action);
  return button;
}

/** `submit` gets the fields' values by name, without surrounding spaces. */
export function createForm(fields, buttonText, submit) {
  const button = createElement("button.primary", buttonText);
  const form = createElement("form", fields, button);
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()]));
    runAction(button, form, () => submit(values, form));
  };
  return form;
}

/**
 * Returns an element that shows `render(await load())` until `signal` aborts; its `reload` method does that again.
 * While `getRefreshSeconds(result)` returns a number it also repeats by itself, but never under the user's selection,
 * focus or pointer.
 */
export function createLoader(signal, load, render, getRefreshSeconds = () => null) {
  const element = createElement("div.loader", createEmptyNote("Loading…"));
  let timer,
    seconds,
    lastCallNumber = 0;
  const isInUse = () =>
    document.hidden ||
    element.querySelector("canvas:hover, :focus-visible") ||
    (!getSelection().isCollapsed && getSelection().containsNode(element, true));
  const scheduleRefresh = () => {
    if (seconds) timer = setTimeout(() => (isInUse() ? scheduleRefresh() : element.reload()), 1000 * seconds);
  };
  element.reload = async () => {
    clearTimeout(timer);
    const callNumber = ++lastCallNumber;
    let content;
    try {
      const result = await load();
      if (signal.aborted || callNumber !== lastCallNumber) return;
      content = render(result);
      seconds = getRefreshSeconds(result);
    } catch (error) {
      if (signal.aborted || callNumber !== lastCallNumber) return;
      content = createErrorNote(error);
    }
    replaceContent(element, content);
    scheduleRefresh();
  };
  signal.addEventListener("abort", () => clearTimeout(timer));
  element.reload();
  return element;
}
