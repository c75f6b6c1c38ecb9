// The URL's fragment is a tenant's name, or empty for the overview.

import { createBadge, createElement, setChildren } from "./elements.js";
import { showOverview } from "./overview.js";
import { showTenant } from "./tenant.js";
import { clearUsage, showUsage } from "./usage.js";

const REQUEST_TIMEOUT_MS = 10_000;
const USAGE_INTERVAL_MS = 5000;
let navigationCount = 0;

async function fetchDocument(path) {
  // location.origin omits credentials in the page's URL, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshView(view) {
  const result = document.hidden ? null : await fetchDocument(view.path).catch((error) => error);
  if (view.navigationCount !== navigationCount) return;
  setTimeout(refreshView, view.intervalMs, view);
  if (result === null) return;
  const hasFailed = result instanceof Error;
  const element = document.getElementById(view.id);
  element.classList.toggle("stale", hasFailed);
  setChildren("connection", hasFailed
    ? [createElement("span", { class: "bad" }, result.message), createBadge("no data")] : [createBadge("live")]);
  if (hasFailed) return;
  view.show(result);
  element.hidden = false;
}

async function refreshUsage(path, initialNavigationCount) {
  const usage = document.hidden ? null : await fetchDocument(path).catch(() => null);
  if (initialNavigationCount !== navigationCount) return;
  setTimeout(refreshUsage, USAGE_INTERVAL_MS, path, initialNavigationCount);
  if (usage) showUsage(usage);
}

function openView() {
  const name = new URLSearchParams(`name=${location.hash.slice(1)}`).get("name");
  document.title = name ? `${name} · Baton` : "Baton";
  document.getElementById("breadcrumb").textContent = name && `/ ${name}`;
  for (const element of document.querySelectorAll("main")) element.hidden = true;
  const view = name
    ? { id: "tenant", path: `api/tenant?name=${encodeURIComponent(name)}`, show: showTenant, intervalMs: 1000 }
    : { id: "overview", path: "api/overview", show: showOverview, intervalMs: 2000 };
  refreshView({ ...view, navigationCount: ++navigationCount });
  clearUsage();
  if (name) refreshUsage(`api/usage?name=${encodeURIComponent(name)}`, navigationCount);
}

window.addEventListener("hashchange", openView);
openView();
