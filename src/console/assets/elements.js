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

function updateNode(current, expected) {
  if (current.isEqualNode(expected)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = expected.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!expected.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of expected.attributes) current.setAttribute(name, value);
  updateChildren(current, [...expected.childNodes]);
}

// A child is identified by its data-id attribute, or else by its index and type.
function updateChildren(parent, expectedChildren) {
  const getKey = (node, index) => node.dataset?.id ?? `${index} ${node.nodeName}`;
  const unmatched = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const children = expectedChildren.map((expected, index) => {
    const key = getKey(expected, index);
    const current = unmatched.get(key);
    if (!unmatched.delete(key)) return expected;
    updateNode(current, expected);
    return current;
  });
  for (const node of unmatched.values()) node.remove();
  // Moving a node would remove its focus, so the nodes before it are moved instead.
  children.forEach((child, index) => {
    if (child.contains(document.activeElement)) {
      while (parent.childNodes[index] !== child) parent.childNodes[index].remove();
    } else if (parent.childNodes[index] !== child) {
      parent.insertBefore(child, parent.childNodes[index] ?? null);
    }
  });
}

// Updates the existing nodes, so that a refresh keeps the selection, the focus and a click in progress.
export function setChildren(id, children) {
  updateChildren(document.getElementById(id), children);
}

const SEVERITIES = {
  good: ["up", "running", "live", "ok"],
  neutral: ["suspended", "suspension", "term_end", "balancing", "keeper_change"],
  info: ["swap"],
  warning: ["recovering", "starting", "draining", "throttle", "repair", "degraded", "storage_quota"],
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

export function createIsolationAlerts(view) {
  const text = "This controller reaches neither etcd nor most nodes. Tenants that it shows as unavailable may be working.";
  return view.is_controller_isolated ? [createAlert("bad", text)] : [];
}

export function createAlert(severity, ...children) {
  return createElement("p", { class: `alert ${severity}` }, children);
}

export function createRow(cells, attributes = {}) {
  return createElement("tr", attributes, cells.map((cell) => createElement("td", {}, cell)));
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
