// Polls status.json and renders it. Every value from the cluster enters the page as a text node.

/**
 * @typedef {{code: string, severity: string, summary: string, action: string}} HealthCheck
 * @typedef {{status: string, checks: HealthCheck[]}} Health
 * @typedef {{capacity_bytes: number, stored_bytes: number, available_bytes: number, replica_count: number}} Space
 * @typedef {{read_bytes_per_second: number, written_bytes_per_second: number, copied_bytes_per_second: number}} Rates
 * @typedef {{moved_percent: number, remaining_bytes: number, total_bytes: number, bytes_per_second: number,
 *   remaining_seconds: number | null, blocker: string | null, is_complete: boolean}} Drain
 * @typedef {Rates & {id: number, name: string, failure_domain: string, pool: string | null, state: string,
 *   is_up: boolean, problems: string[], space: Space, used_percent: number, drain: Drain | null}} Server
 * @typedef {{id: number, path: string, cause: string, phase: string, wait_reason: string | null,
 *   remaining_seconds: number | null, copied_bytes: number, total_bytes: number}} Migration
 * @typedef {object} Status
 * @property {Health} health
 * @property {{name: string, is_up: boolean, role: string}[]} metadata_replicas
 * @property {Server[]} servers
 * @property {Space} space
 * @property {number} usable_bytes
 * @property {Drain | null} drain The sum of all drains.
 * @property {{file_count: number, degraded_object_count: number, damaged_files: string[]}} data
 * @property {{running_count: number, queued_count: number, is_paused: boolean}} migrations
 * @property {{offset: number, size: number, rows: Migration[]}} migration_page
 * @property {Rates & {metadata_calls_per_second: number}} throughput
 * @property {number} session_count
 */

const POLL_INTERVAL_MS = 2000;
/** Longer than the time in which the server reports that the cluster is unreachable. */
const FETCH_TIMEOUT_MS = 8000;
const MIN_CHART_SPAN_MS = 30_000;
const MAX_CHART_SPAN_MS = 600_000;
const SERIES = /** @type {const} */ ([
  ["read", "read_bytes_per_second"],
  ["write", "written_bytes_per_second"],
  ["copy", "copied_bytes_per_second"],
]);

/** @type {Status | undefined} */
let latestStatus;
/** @type {{time: number, rates: Rates}[]} */
let samples = [];
let pageIndex = 0;
let requestNumber = 0;
let pollTimer = 0;

/** @param {string} id */
function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with the ID ${id}`);
  return element;
}

/** @param {string} id */
const getInput = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Keeps the children that are unchanged, so that a selection in them survives the refresh.
 * @param {string} id
 * @param {HTMLElement[]} children
 */
function updateChildren(id, children) {
  const parent = getElement(id);
  const oldChildren = [...parent.children];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.append(child);
    else if (!oldChild.isEqualNode(child)) oldChild.replaceWith(child);
  });
  oldChildren.slice(children.length).forEach((child) => child.remove());
}

/** @param {number} count */
const formatCount = (count) => count.toLocaleString("en-US");

/** @param {number} bytes */
function formatSize(bytes) {
  const exponent = Math.min(6, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/**
 * @param {number} percent
 * @param {string} colorClass
 */
function createBarCell(percent, colorClass) {
  const fill = createElement("span", colorClass);
  fill.style.width = `${percent}%`;
  return createElement("td", "", createElement("span", "bar", fill), `${percent}%`);
}

/** @param {Health} health */
function renderHealth({ status, checks }) {
  const badge = getElement("health");
  if (badge.textContent !== status) badge.textContent = status;
  badge.className = `badge ${status === "unreachable" ? "error" : status}`;
  document.title = `stripefs: ${status}`;
  const createItem = (/** @type {HealthCheck} */ check) => {
    const paths = check.code === "DATA_DAMAGED" ? (latestStatus?.data.damaged_files ?? []) : [];
    const lines = [check.summary, ...paths, `Next: ${check.action}`].map((text) => createElement("p", "", text));
    return createElement("li", check.severity, createElement("b", "", check.code), ...lines);
  };
  updateChildren("checks", checks.map(createItem));
}

/** @param {Status} status */
function renderSummary({ servers, space, usable_bytes, metadata_replicas: replicas, data, throughput, session_count }) {
  const formatUp = (/** @type {{is_up: boolean}[]} */ nodes) =>
    `${nodes.filter((node) => node.is_up).length} of ${nodes.length} up`;
  const tiles = [
    ["Storage servers", formatUp(servers), `${servers.filter((server) => server.state === "draining").length} draining`],
    ["Metadata replicas", formatUp(replicas), ...replicas.map(({ name, is_up, role }) => `${name}: ${is_up ? role : "down"}`)],
    ["Stored, with redundancy", formatSize(space.stored_bytes), `${formatSize(usable_bytes)} of new files fit`],
    ["Files", formatCount(data.file_count), `${formatCount(data.degraded_object_count)} degraded objects`],
    ["Clients", formatCount(session_count), `${formatCount(throughput.metadata_calls_per_second)} metadata calls/s`],
  ];
  const createTile = (/** @type {string[]} */ texts) =>
    createElement("div", "", ...texts.map((text, index) => createElement(index ? "dd" : "dt", index > 1 ? "muted" : "", text)));
  updateChildren("summary", tiles.map(createTile));
}

/** @param {Rates} rates */
function renderThroughput(rates) {
  const now = performance.now();
  samples = [...samples.filter(({ time }) => now - time <= MAX_CHART_SPAN_MS), { time: now, rates }];
  const span = Math.max(MIN_CHART_SPAN_MS, now - (samples[0]?.time ?? now));
  const peak = Math.max(1 << 20, ...samples.flatMap((sample) => SERIES.map(([, key]) => sample.rates[key])));
  for (const [name, key] of SERIES) {
    const points = samples.map(({ time, rates }) => `${1000 * (1 - (now - time) / span)},${100 * (1 - rates[key] / peak)}`);
    getElement(`${name}-line`).setAttribute("points", points.join(" "));
    getElement(`${name}-rate`).textContent = `${formatSize(rates[key])}/s`;
  }
  getElement("chart-scale").textContent = `0 to ${formatSize(peak)}/s, last ${formatDuration(span / 1000)}`;
}

/** @param {Server} server */
const formatState = (server) => [server.is_up ? "up" : "down", server.state, ...server.problems].join(", ");

/**
 * A drained server may be switched off.
 * @param {Server} server
 */
function getSeverity(server) {
  if (server.state === "drained") return 1;
  if (!server.is_up) return 4;
  return server.problems.length > 0 ? 3 : Number(server.state === "draining") * 2;
}

/** @param {Server} server */
function createServerRow(server) {
  const { capacity_bytes, stored_bytes, replica_count } = server.space;
  const rates = SERIES.map(([, key]) => (server[key] > 0 ? `${formatSize(server[key])}/s` : "-"));
  const numbers = [formatSize(capacity_bytes), formatSize(stored_bytes), formatCount(replica_count), ...rates];
  return createElement(
    "tr",
    "",
    createElement("td", "number optional", String(server.id)),
    createElement("td", "text", server.name),
    ...[server.failure_domain, server.pool ?? "-"].map((text) => createElement("td", "text optional", text)),
    createElement("td", `text ${["ok", "muted", "copy", "warning", "error"][getSeverity(server)]}`, formatState(server)),
    createBarCell(server.used_percent, server.used_percent > 95 ? "error" : "write"),
    ...numbers.map((text) => createElement("td", "number optional", text)),
  );
}

function renderServers() {
  const servers = latestStatus?.servers ?? [];
  const filter = getInput("server-filter").value.trim().toLowerCase();
  const matches = servers.filter((server) =>
    [server.name, server.failure_domain, server.pool ?? "", formatState(server)].some((text) => text.toLowerCase().includes(filter)),
  );
  const order = getInput("server-order").value;
  const getRank = (/** @type {Server} */ server) => {
    if (order === "state") return getSeverity(server);
    return order === "space" ? server.used_percent : SERIES.reduce((sum, [, key]) => sum + server[key], 0);
  };
  matches.sort((first, second) => getRank(second) - getRank(first) || first.id - second.id);
  getElement("server-count").textContent = filter ? `${matches.length} of ${servers.length}` : String(servers.length);
  updateChildren("servers", matches.map(createServerRow));
}

/**
 * @param {string} name
 * @param {Drain} drain
 */
function createDrainRow(name, { moved_percent, remaining_bytes, bytes_per_second, remaining_seconds, blocker, is_complete }) {
  const timeLeft = remaining_seconds === null ? "" : `, ${formatDuration(remaining_seconds)} left`;
  const progress = `${formatSize(remaining_bytes)} to move at ${formatSize(bytes_per_second)}/s`;
  const [colorClass, text] = blocker === null ? ["", progress + timeLeft] : ["warning", `${progress}, waiting: ${blocker}`];
  return createElement(
    "tr",
    "",
    createElement("td", "text", name),
    createBarCell(moved_percent, is_complete ? "ok" : "copy"),
    is_complete ? createElement("td", "text ok", "safe to switch off") : createElement("td", `text ${colorClass}`, text),
  );
}

/** @param {Status} status */
function renderDrains({ servers, drain: total }) {
  const rows = servers.flatMap(({ name, drain }) => (drain ? [createDrainRow(name, drain)] : []));
  getElement("drain-section").hidden = rows.length === 0;
  updateChildren("drains", total && rows.length > 1 ? [createDrainRow(`All ${rows.length} servers`, total), ...rows] : rows);
}

/** @param {Migration} migration */
function createMigrationRow({ id, path, cause, phase, wait_reason, remaining_seconds, copied_bytes, total_bytes }) {
  const percent = total_bytes > 0 ? Math.min(100, Math.floor((100 * copied_bytes) / total_bytes)) : 0;
  const timeLeft = remaining_seconds === null ? "" : `${formatDuration(remaining_seconds)} left`;
  return createElement(
    "tr",
    "",
    createElement("td", "number optional", String(id)),
    createElement("td", "text", path),
    createElement("td", "optional", cause),
    createElement("td", phase === "queued" ? "muted" : "copy", phase),
    createBarCell(percent, "copy"),
    createElement("td", "number optional", total_bytes > 0 ? `${formatSize(copied_bytes)} of ${formatSize(total_bytes)}` : "-"),
    createElement("td", "text muted", wait_reason === null ? timeLeft : `waiting: ${wait_reason}`),
  );
}

/** @param {Status} status */
const countPages = ({ migrations, migration_page }) =>
  Math.max(1, Math.ceil((migrations.running_count + migrations.queued_count) / migration_page.size));

/** @param {Status} status */
function renderMigrations(status) {
  const { running_count, queued_count, is_paused } = status.migrations;
  const pageCount = countPages(status);
  getElement("migration-count").textContent =
    `${formatCount(running_count)} running, ${formatCount(queued_count)} queued${is_paused ? ", all paused" : ""}`;
  getElement("page-count").textContent = `of ${pageCount}`;
  getInput("previous-page").disabled = pageIndex === 0;
  getInput("next-page").disabled = pageIndex + 1 >= pageCount;
  updateChildren("migrations", status.migration_page.rows.map(createMigrationRow));
  if (pageIndex >= pageCount) selectPage(pageCount - 1);
}

/** @param {number} index */
function selectPage(index) {
  pageIndex = Math.max(0, Math.min(Math.floor(index) || 0, latestStatus ? countPages(latestStatus) - 1 : 0));
  getInput("migration-page").value = String(pageIndex + 1);
  void refreshPage();
}

/** @returns {Promise<Status | {health: Health}>} Only the health if the cluster is unreachable. */
async function fetchStatus() {
  try {
    const offset = pageIndex * (latestStatus?.migration_page.size ?? 0);
    const response = await fetch(`status.json?offset=${offset}`, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    if (!response.ok && response.status !== 503) throw new Error(await response.text());
    return await response.json();
  } catch (error) {
    const summary = `\`stripefs web\` gives no status, so the cluster's state is unknown (${String(error)})`;
    const action = "check that `stripefs web` runs, and that this browser can reach it";
    return { health: { status: "error", checks: [{ code: "STATUS_PAGE_UNREACHABLE", severity: "error", summary, action }] } };
  }
}

async function refreshPage() {
  clearTimeout(pollTimer);
  const number = ++requestNumber;
  const result = await fetchStatus();
  if (number !== requestNumber) return;
  pollTimer = window.setTimeout(refreshPage, POLL_INTERVAL_MS);
  const updateTime = getElement("update-time");
  getElement("content").classList.toggle("stale", !("servers" in result));
  if (!("servers" in result)) {
    renderHealth({ ...result.health, status: "unreachable" });
    updateTime.textContent = updateTime.textContent.replace("Updated at", "The figures below are outdated: they are from");
    // A line across the outage would show rates that nobody measured.
    samples = [];
    return;
  }
  latestStatus = result;
  getElement("content").hidden = false;
  updateTime.textContent = `Updated at ${new Date().toLocaleTimeString()}`;
  renderHealth(result.health);
  renderSummary(result);
  renderThroughput(result.throughput);
  renderDrains(result);
  renderServers();
  renderMigrations(result);
}

getElement("server-filter").addEventListener("input", renderServers);
getElement("server-order").addEventListener("change", renderServers);
getElement("previous-page").addEventListener("click", () => selectPage(pageIndex - 1));
getElement("next-page").addEventListener("click", () => selectPage(pageIndex + 1));
getElement("migration-page").addEventListener("change", () => selectPage(getInput("migration-page").valueAsNumber - 1));
void refreshPage();
