import {
  createBadge, createElement, createRow, formatBytes, formatNumber, formatSeconds, setChildren,
} from "./elements.js";

// Only one page of tenants is in the document, however many there are.
const PAGE_ROW_COUNT = 50;
const HEALTH_ORDER = ["unavailable", "degraded", "ok"];

function makeNumberColumn(title, key, format) {
  return {
    title,
    render: (tenant) => (tenant[key] === null ? null : format(tenant[key])),
    compare: (left, right) => (right[key] ?? -1) - (left[key] ?? -1),
    isDescending: true,
  };
}

const HEALTH_COLUMN = {
  title: "Health",
  render: (tenant) => createElement("span", { title: tenant.problems.join("\n") }, createBadge(tenant.health)),
  compare: (left, right) => HEALTH_ORDER.indexOf(left.health) - HEALTH_ORDER.indexOf(right.health),
};
const COLUMNS = [
  {
    title: "Name",
    render: createTenantLink,
    compare: (left, right) => (left.name > right.name) - (left.name < right.name),
  },
  { title: "State", render: (tenant) => tenant.state },
  HEALTH_COLUMN,
  makeNumberColumn("Transactions/s", "transactions_per_second", formatNumber),
  makeNumberColumn("WAL/s", "wal_bytes_per_second", formatBytes),
  makeNumberColumn("Commit p99", "commit_p99_seconds", formatSeconds),
  { title: "Replicas", render: (tenant) => tenant.replicas.length },
  makeNumberColumn("Replica lag", "replica_lag_bytes", formatBytes),
  { title: "Term", render: (tenant) => tenant.term },
  { title: "Primary", render: (tenant) => tenant.primary?.agent },
  { title: "Keepers", render: (tenant) => tenant.keepers.join(", ") },
  { title: "Page servers", render: (tenant) => tenant.pageservers.join(", ") },
];

const searchInput = document.getElementById("search");
const previousButton = document.getElementById("previous-page");
const nextButton = document.getElementById("next-page");
const tableBody = document.getElementById("tenant-rows");
let tenants = [];
let pageIndex = 0;
let sortColumn = HEALTH_COLUMN;
let isReversed = false;

export function createTenantLink(tenant) {
  return createElement("a", { href: `#${encodeURIComponent(tenant.name)}`, "data-id": tenant.name }, tenant.name);
}

// A state or a node matches only as a whole word; otherwise "us" would find every suspended tenant.
function findTenants() {
  const words = searchInput.value.toLowerCase().trim().split(/\s+/);
  const isExactMatch = (tenant) => words.includes(tenant.name);
  return tenants
    .filter((tenant) => words.every((word) => tenant.name.includes(word) || tenant.keywords.includes(` ${word} `)))
    .sort((left, right) =>
      isExactMatch(right) - isExactMatch(left) || sortColumn.compare(left, right) * (isReversed ? -1 : 1));
}

function createHeader(column) {
  const direction = isReversed === Boolean(column.isDescending) ? "ascending" : "descending";
  return createElement("th", column === sortColumn ? { "aria-sort": direction } : {},
    column.compare ? createElement("button", {}, column.title) : column.title);
}

function showPage(requestedIndex) {
  const matches = findTenants();
  const lastIndex = Math.max(Math.ceil(matches.length / PAGE_ROW_COUNT) - 1, 0);
  pageIndex = Math.min(requestedIndex, lastIndex);
  const offset = pageIndex * PAGE_ROW_COUNT;
  const page = matches.slice(offset, offset + PAGE_ROW_COUNT);
  setChildren("tenant-columns", COLUMNS.map(createHeader));
  setChildren("tenant-rows", page.map((tenant) =>
    createRow(COLUMNS.map((column) => column.render(tenant)), { "data-id": tenant.name })));
  document.getElementById("match-count").textContent =
    page.length === 0 ? "no match" : `${offset + 1}–${offset + page.length} of ${matches.length}`;
  previousButton.disabled = pageIndex === 0;
  nextButton.disabled = pageIndex === lastIndex;
}

export function showTenantList(currentTenants) {
  tenants = currentTenants;
  for (const tenant of tenants) {
    const nodeIds = [tenant.primary?.agent, ...tenant.replicas.map((replica) => replica.agent),
      ...tenant.keepers, ...tenant.pageservers];
    tenant.keywords = ` ${[tenant.state, tenant.health, ...nodeIds].join(" ").toLowerCase()} `;
  }
  // A new order between the press and the release of a button would move the link away from the pointer.
  if (!tableBody.matches(":active")) showPage(pageIndex);
}

document.getElementById("tenant-columns").addEventListener("click", (event) => {
  const column = COLUMNS[event.target.closest("th")?.cellIndex];
  if (!column?.compare) return;
  isReversed = column === sortColumn && !isReversed;
  sortColumn = column;
  showPage(0);
});
searchInput.addEventListener("input", () => showPage(0));
previousButton.addEventListener("click", () => showPage(pageIndex - 1));
nextButton.addEventListener("click", () => showPage(pageIndex + 1));
