import { createBadge, createElement, createFigure, createRow, getSeverity, setChildren } from "./elements.js";

// Only one page of tenants is in the document, however many there are.
const PAGE_ROW_COUNT = 50;
const ROLE_ORDER = ["proxy", "agent", "keeper", "pageserver", "controller", "blob"];

const searchInput = document.getElementById("search");
const previousButton = document.getElementById("previous-page");
const nextButton = document.getElementById("next-page");
let tenants = [];
let pageIndex = 0;

function needsAttention(tenant) {
  return getSeverity(tenant.state) === "bad";
}

function createTenantRow(tenant) {
  return createRow([
    createElement("a", { href: `#${encodeURIComponent(tenant.name)}` }, tenant.name),
    createBadge(tenant.state),
    tenant.term,
    createElement("code", {}, tenant.commit_lsn),
    tenant.primary?.agent,
    tenant.replicas.length,
    tenant.keepers.join(", "),
    tenant.pageservers.join(", "),
  ]);
}

function showTenantPage(requestedIndex) {
  const words = searchInput.value.toLowerCase().split(/\s+/);
  const matches = tenants.filter((tenant) => words.every((word) => tenant.searchText.includes(word)));
  const lastIndex = Math.max(Math.ceil(matches.length / PAGE_ROW_COUNT) - 1, 0);
  pageIndex = Math.min(requestedIndex, lastIndex);
  const offset = pageIndex * PAGE_ROW_COUNT;
  const page = matches.slice(offset, offset + PAGE_ROW_COUNT);
  setChildren("tenant-rows", page.map(createTenantRow));
  document.getElementById("match-count").textContent =
    page.length === 0 ? "no match" : `${offset + 1}–${offset + page.length} of ${matches.length}`;
  previousButton.disabled = pageIndex === 0;
  nextButton.disabled = pageIndex === lastIndex;
}

function createNodeItem(node) {
  const activeState = node.is_draining && node.state === "up" ? "draining" : node.state;
  const state = node.error ? "unhealthy" : activeState;
  return createElement("li", { "data-node": node.id, title: node.error ?? "" },
    createElement("span", {}, node.id), createElement("code", { class: "muted" }, node.address), createBadge(state));
}

function createZone(zone, nodes) {
  nodes.sort((left, right) => ROLE_ORDER.indexOf(left.role) - ROLE_ORDER.indexOf(right.role));
  return createElement("section", {}, createElement("h2", {}, zone), createElement("ul", {}, nodes.map(createNodeItem)));
}

export function showOverview(overview) {
  tenants = overview.tenants.sort((left, right) => needsAttention(right) - needsAttention(left));
  for (const tenant of tenants) {
    const nodeIds = [tenant.primary?.agent, ...tenant.keepers, ...tenant.pageservers];
    tenant.searchText = [tenant.name, tenant.state, ...nodeIds].join(" ").toLowerCase();
  }
  const { nodes } = overview;
  const upCount = nodes.filter((node) => node.state === "up").length;
  const unavailableCount = tenants.filter(needsAttention).length;
  const countTenants = (state) => tenants.filter((tenant) => tenant.state === state).length.toLocaleString("en");
  setChildren("cluster-figures", [
    createFigure("Nodes up", `${upCount} / ${nodes.length}`, upCount < nodes.length ? "warning" : ""),
    createFigure("Running tenants", countTenants("running")),
    createFigure("Suspended tenants", countTenants("suspended")),
    createFigure("Unavailable tenants", unavailableCount, unavailableCount > 0 ? "bad" : ""),
    overview.is_catalog_current ? createFigure("Catalog", "current") : createFigure("Catalog", "cached", "bad"),
  ]);
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  setChildren("zones", zones.map((zone) => createZone(zone, nodes.filter((node) => node.zone === zone))));
  showTenantPage(pageIndex);
}

searchInput.addEventListener("input", () => showTenantPage(0));
previousButton.addEventListener("click", () => showTenantPage(pageIndex - 1));
nextButton.addEventListener("click", () => showTenantPage(pageIndex + 1));
