import { createElement, createFigure, createRow, formatBytes, formatNumber, formatSeconds, setChildren } from "./elements.js";

export function showUsage(usage) {
  const quota = usage.storage_quota_bytes ? ` of ${formatBytes(usage.storage_quota_bytes)}` : "";
  setChildren("usage-figures", [
    createFigure("Size", usage.current_bytes && formatBytes(usage.current_bytes) + quota),
    createFigure("Retained", usage.retained_bytes && formatBytes(usage.retained_bytes)),
    createFigure("CPU this hour", formatSeconds(usage.cpu_seconds)),
    createFigure("Memory this hour", `${formatNumber(usage.memory_gib_hours)} GB·h`),
    createFigure("WAL this hour", formatBytes(usage.wal_bytes)),
  ]);
  setChildren("query-rows", usage.queries.map((statement) => createRow([
    formatSeconds(statement.seconds),
    `${statement.percent}%`,
    statement.main_state,
    createElement("code", { class: "description" }, statement.query),
  ])));
}

export function clearUsage() {
  for (const id of ["usage-figures", "query-rows"]) setChildren(id, []);
}
