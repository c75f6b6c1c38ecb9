import {
  createAlert, createBadge, createElement, createFigure, createIsolationAlerts, createRow, createSvgElement, formatBytes, formatNumber,
  formatSeconds, getSeverity, setChildren,
} from "./elements.js";
import { createPlot } from "./plot.js";

const MAX_EVENT_COUNT = 100;
const PLOT_WINDOWS_MS = [30_000, 60_000, 120_000, 300_000];
const MAX_SAMPLE_AGE_MS = 3000;
const PHASE_BAR_WIDTH = 240;
const PHASE_COLOR_COUNT = 6;
const STAGES = { compute: "Computes", keeper: "Keepers", pageserver: "Page servers", object_storage: "Object storage" };
const PLOTS = [
  {
    title: "Transactions/s",
    lines: { transactions: "all", commits: "writing" },
    format: formatNumber,
    minimumLimit: 10,
  },
  {
    title: "Latency",
    lines: { commit_p99: "commit p99", commit_p50: "p50", page_wait_p99: "page p99" },
    format: formatSeconds,
    minimumLimit: 0.001,
    isLatency: true,
  },
  { title: "WAL/s", lines: { wal_bytes: "inserted" }, format: formatBytes, minimumLimit: 1024, base: 1024 },
];

function createPositionItem(position, endOffset) {
  const lagBytes = endOffset - position.offset;
  // A compute's position is up to a second older than the others, so the difference is no lag.
  const lag = position.stage === "compute" ? "last sample" : lagBytes > 0 ? `−${formatBytes(lagBytes)}` : "latest";
  return createElement("li", { "data-position": position.name },
    createElement("span", {}, position.name, " ",
      position.remark === "unreachable" || position.remark === "recovering"
        ? createBadge(position.remark) : createElement("small", { class: "muted" }, position.remark)),
    createElement("code", {}, position.lsn),
    createElement("small", { class: "lag muted" }, position.lsn ? lag : ""));
}

function showPositions(positions) {
  const endOffset = Math.max(...positions.map((position) => position.offset));
  positions.sort((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  setChildren("positions", Object.entries(STAGES).map(([stage, title]) => {
    const items = positions.filter((position) => position.stage === stage)
      .map((position) => createPositionItem(position, endOffset));
    return createElement("section", {}, createElement("h2", {}, title),
      createElement("ul", {}, items.length ? items : createElement("li", { class: "muted" }, "none is active")));
  }));
}

function showPlots(tenant) {
  const endMs = tenant.time_ms;
  const historyMs = endMs - Math.min(...tenant.sample_series.flat().map((sample) => sample.time_ms));
  const startMs = endMs - (PLOT_WINDOWS_MS.find((windowMs) => windowMs >= historyMs) ?? PLOT_WINDOWS_MS.at(-1));
  const series = tenant.sample_series.map((samples) => samples.filter((sample) => sample.time_ms >= startMs));
  const swaps = tenant.events.filter((event) => event.kind === "swap" && Date.parse(event.time) >= startMs);
  const outages = tenant.events.filter((event) => event.kind === "outage" && Date.parse(event.time) >= startMs)
    .map((event) => ({ endMs: Date.parse(event.time), seconds: sumSeconds(event.steps) }));
  if (tenant.outage_seconds) outages.push({ endMs, seconds: tenant.outage_seconds });
  setChildren("plots", PLOTS.map((plot) => createPlot(plot, series, { startMs, endMs, swaps, outages })));
}

function sumSeconds(steps) {
  return steps.reduce((sum, step) => sum + step.seconds, 0);
}

function createPhaseBar(steps, pixelsPerSecond) {
  const bars = steps.map((step, index) => createSvgElement("rect", {
    class: `series-${index % PHASE_COLOR_COUNT}`,
    x: sumSeconds(steps.slice(0, index)) * pixelsPerSecond,
    width: step.seconds * pixelsPerSecond,
    height: 10,
  }, createSvgElement("title", {}, `${step.name}: ${formatSeconds(step.seconds)}`)));
  const longest = steps.reduce((left, right) => (right.seconds > left.seconds ? right : left));
  return createElement("div", { class: "phases" }, createSvgElement("svg", { width: PHASE_BAR_WIDTH, height: 10 }, bars),
    createElement("small", { class: "muted" }, `longest: ${longest.name}, ${formatSeconds(longest.seconds)}`));
}

function showEvents(allEvents) {
  const events = allEvents.slice(-MAX_EVENT_COUNT).reverse();
  const swaps = events.filter((event) => event.kind !== "outage" && event.steps.length);
  const pixelsPerSecond = PHASE_BAR_WIDTH / Math.max(...swaps.map((event) => sumSeconds(event.steps)));
  setChildren("event-rows", events.map((event) => createRow([
    createElement("code", {}, event.time.replace("T", " ")),
    createBadge(event.kind),
    event.term,
    event.node,
    createElement("span", { class: "description" }, event.description),
    swaps.includes(event) ? createPhaseBar(event.steps, pixelsPerSecond) : "",
  ])));
}

export function showTenant(tenant) {
  const sample = tenant.sample_series.map((samples) => samples.at(-1))
    .find((latest) => latest && tenant.time_ms - latest.time_ms < MAX_SAMPLE_AGE_MS);
  setChildren("tenant-figures", [
    createFigure("State", createBadge(tenant.state)),
    createFigure("Health", createBadge(tenant.health)),
    createFigure("Term", tenant.term),
    createFigure("Primary", tenant.primary?.agent),
    createFigure("Commit LSN", tenant.commit_lsn),
    createFigure("Commits/s", sample && formatNumber(sample.commits)),
    createFigure("Commit p99", sample?.commit_p99 ? formatSeconds(sample.commit_p99) : null),
    createFigure("Replica lag", tenant.replica_lag_bytes === null ? null : formatBytes(tenant.replica_lag_bytes)),
  ]);
  const prefix = tenant.outage_seconds ? `unavailable for ${Math.round(tenant.outage_seconds)} s: ` : "";
  setChildren("tenant-alerts", [
    ...createIsolationAlerts(tenant),
    ...tenant.problems.length ? [createAlert(getSeverity(tenant.health), prefix + tenant.problems.join("; "))] : [],
  ]);
  showPositions(tenant.positions);
  showPlots(tenant);
  showEvents(tenant.events);
}
