// Builds elements. Strings become text nodes, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().map((child) => child ?? "–"));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Unchanged children stay, so that a refresh keeps the selection, the focus and a click in progress.
export function setChildren(id, children) {
  const parent = document.getElementById(id);
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastChild.remove();
}

const SEVERITIES = {
  good: ["up", "running", "live"],
  neutral: ["suspended", "suspension", "term_end", "balancing", "keeper_change"],
  info: ["swap"],
  warning: ["recovering", "starting", "draining", "throttle", "repair"],
};

export function getSeverity(state) {
  return Object.keys(SEVERITIES).find((severity) => SEVERITIES[severity].includes(state)) ?? "bad";
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${getSeverity(state)}` }, state.replace("_", " "));
}

export function createFigure(label, value, valueClass = "") {
  return createElement("section", {}, createElement("h3", {}, label), createElement("b", { class: valueClass }, value));
}

export function createRow(cells) {
  return createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)));
}

export function formatNumber(value) {
  return value.toLocaleString("en", { maximumSignificantDigits: 3 });
}

export function formatBytes(sizeBytes) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10), units.length - 1);
  return `${formatNumber(sizeBytes / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatSeconds(seconds) {
  return seconds >= 1 ? `${formatNumber(seconds)} s` : `${formatNumber(seconds * 1000)} ms`;
}
