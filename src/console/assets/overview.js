import { createAlert, createBadge, createElement, createFigure, createIsolationAlerts, setChildren } from "./elements.js";
import { createTenantLink, showTenantList } from "./tenant_list.js";

const ROLE_ORDER = ["proxy", "agent", "keeper", "pageserver", "controller", "etcd", "blob"];
const MAX_ALERT_LINK_COUNT = 5;

// Returns one alert per distinct problem. Those that make a tenant unavailable come first.
function createTenantAlerts(tenants) {
  const groups = new Map();
  for (const tenant of tenants) {
    tenant.problems.forEach((problem, index) => {
      if (!groups.has(problem)) groups.set(problem, { problem, tenants: [], isFailure: false });
      groups.get(problem).tenants.push(tenant);
      groups.get(problem).isFailure ||= index === 0 && tenant.health === "unavailable";
    });
  }
  return [...groups.values()].sort((left, right) => right.isFailure - left.isFailure).map((group) => {
    const links = group.tenants.slice(0, MAX_ALERT_LINK_COUNT).flatMap((tenant) => [" ", createTenantLink(tenant)]);
    const omittedCount = group.tenants.length - MAX_ALERT_LINK_COUNT;
    return createAlert(group.isFailure ? "bad" : "warning", group.problem, ...links,
      omittedCount > 0 ? ` and ${omittedCount} more` : "");
  });
}

function createNodeAlerts(nodes) {
  const failingKeepers = nodes.filter((node) => node.upload_error).slice(0, 1);
  const downMembers = nodes.filter((node) => node.role === "etcd" && node.state === "down");
  return [
    ...failingKeepers.map((node) => createAlert("warning", `${node.id} cannot upload: ${node.upload_error}`)),
    ...downMembers.map((node) => createAlert("warning", `${node.id} is down or has no quorum`)),
  ];
}

function createNodeItem(node) {
  const activeState = node.is_draining && node.state === "up" ? "draining" : node.state;
  const state = node.error ? "unhealthy" : node.upload_error ? "uploads fail" : activeState;
  return createElement("li", { "data-node": node.id, title: node.error ?? node.upload_error ?? "" },
    createElement("span", {}, node.id), createElement("code", { class: "muted" }, node.address),
    createElement("span", { class: "muted" }, node.version ?? ""), createBadge(state));
}

function createZone(zone, nodes) {
  nodes.sort((left, right) => ROLE_ORDER.indexOf(left.role) - ROLE_ORDER.indexOf(right.role));
  return createElement("section", {}, createElement("h2", {}, zone ?? "Without a zone"),
    createElement("ul", {}, nodes.map(createNodeItem)));
}

export function showOverview(overview) {
  const { nodes, tenants } = overview;
  const upCount = nodes.filter((node) => node.state === "up").length;
  const unavailableCount = tenants.filter((tenant) => tenant.health === "unavailable").length;
  const degradedCount = tenants.filter((tenant) => tenant.health === "degraded").length;
  const countTenants = (state) => tenants.filter((tenant) => tenant.state === state).length.toLocaleString("en");
  setChildren("cluster-figures", [
    createFigure("Nodes up", `${upCount} / ${nodes.length}`, upCount < nodes.length ? "warning" : ""),
    createFigure("Running tenants", countTenants("running")),
    createFigure("Suspended tenants", countTenants("suspended")),
    createFigure("Unavailable tenants", unavailableCount, unavailableCount > 0 ? "bad" : ""),
    createFigure("Degraded tenants", degradedCount, degradedCount > 0 ? "warning" : ""),
    overview.is_catalog_current ? createFigure("Catalog", "current") : createFigure("Catalog", "cached", "bad"),
  ]);
  setChildren("cluster-alerts", [...createIsolationAlerts(overview), ...createTenantAlerts(tenants), ...createNodeAlerts(nodes)]);
  const zones = [...new Set(nodes.map((node) => node.zone))].sort().sort((left, right) => !left - !right);
  setChildren("zones", zones.map((zone) => createZone(zone, nodes.filter((node) => node.zone === zone))));
  showTenantList(tenants);
}
