// Polls the node and keeps the panels current. The URL's fragment is the selected query's ID.

import { renderAccuracy } from "./accuracy.js";
import { fetchJson, getQueryPath, isFinal, isTransient } from "./api.js";
import { clearDetail, renderDetail } from "./detail.js";
import { createHtml, createRow, formatCount, formatDuration, updateContent } from "./dom.js";
import { initializeEditor, showQueryInEditor } from "./editor.js";
import { renderMap } from "./map.js";
import { showResultOf } from "./result.js";
import { initializeSharing, showSharing } from "./sharing.js";
import { initializeTables } from "./tables.js";

const REFRESH_INTERVAL_MS = 1000;
const QUERY_WAIT_MS = 400;
const LISTED_QUERY_COUNT = 200;
const MAX_NAMED_COUNT = 3;

let cluster = { nodes: [], servers: [], links: [] };
let queries = [];
let isPointerDown = false;

/** Counts selections, so that a late answer about an earlier one is dropped. */
let selectionCount = 0;

function getSelectedId() {
  return location.hash.slice(1);
}

function selectQuery(id) {
  // The empty selection during a submission leaves no entry in the history.
  if (location.hash) {
    location.hash = id;
  } else {
    location.replace(`#${id}`);
  }
}

function showListedQuery(id) {
  selectQuery(id);
  scrollTo(0, 0);
}

function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

function renderQueries() {
  const createOptionalCell = (content) => createHtml("td", { class: "optional" }, content);
  const rows = queries
    .toSorted((left, right) => isFinal(left) - isFinal(right))
    .map((query) =>
      createRow(
        "td",
        [
          new Date(query.submitted_at).toLocaleTimeString(),
          query.user,
          createHtml("span", { class: query.state }, query.state),
          createOptionalCell(formatDuration(query.estimated_ms)),
          formatDuration(query.state === "unknown" ? null : query.elapsed_ms),
          createOptionalCell(formatCount(query.row_count)),
          createOptionalCell(query.plan_switches),
          createHtml("td", { class: "code" }, query.sql.slice(0, 300)),
        ],
        { "data-key": query.id, class: query.id === getSelectedId() ? "selected" : "", onSelect: () => showListedQuery(query.id) },
      ),
    );
  const header = ["Submitted", "User", "State", "Estimated", "Actual", "Rows", "Switches", "SQL"];
  updateContent("queries", createRow("th", header), rows);
  renderAccuracy(queries, selectQuery);
}

function formatExceptions(texts) {
  const shown = texts.length > MAX_NAMED_COUNT ? [...texts.slice(0, MAX_NAMED_COUNT), "…"] : texts;
  return shown.length > 0 ? ` (${shown.join(", ")})` : "";
}

function renderCluster() {
  const aliveCount = cluster.nodes.filter((node) => node.state === "alive").length;
  const reachableCount = cluster.servers.filter((server) => server.is_reachable).length;
  const otherNodes = cluster.nodes.filter((node) => node.state !== "alive").map((node) => `${node.id} is ${node.state}`);
  const otherServers = cluster.servers.filter((server) => !server.is_reachable).map((server) => `not ${server.name}`);
  updateContent(
    "cluster-summary",
    `${aliveCount} of ${cluster.nodes.length} nodes up${formatExceptions(otherNodes)} · `,
    `${reachableCount} of ${cluster.servers.length} source servers reachable${formatExceptions(otherServers)}`,
  );
  renderMap(cluster);
}

async function refreshOverview() {
  let problem = "";
  try {
    cluster = await fetchJson("/v1/cluster");
    renderCluster();
    ({ queries } = await fetchJson(`/v1/queries?limit=${LISTED_QUERY_COUNT}&unfinished=true`));
    // A row that moved between press and release would lose the click.
    if (!isPointerDown) {
      renderQueries();
    }
  } catch (error) {
    problem = `${error.message} This page is out of date; retrying.`;
    if (!error.status) {
      updateContent("cluster-summary");
    }
  }
  updateContent("connection-error", problem);
  document.querySelector("main").classList.toggle("offline", problem !== "");
}

/** Shows `query` in every panel that concerns the selection, or clears them if it is null. */
function showSelection(query, emptyMessage) {
  showQueryInEditor(query);
  showResultOf(query);
  showSharing(query);
  if (query) {
    renderDetail(query, cluster);
  } else {
    clearDetail(emptyMessage);
  }
}

/** A report is readable without a quorum, and its annotations are not. */
function fetchAnnotations(id) {
  return fetchJson(`${getQueryPath(id)}/annotations`).catch(() => ({}));
}

/** Follows the selected query until it is final or another is selected. */
async function followSelection() {
  const [id, selection] = [getSelectedId(), ++selectionCount];
  renderQueries();
  showSelection(null, id ? "Loading." : "Run a query, or select one from the list.");
  if (id && !/^\w+$/.test(id)) {
    showSelection(null, `${id} is not a query ID.`);
    return;
  }
  let earlierNodes = [];
  for (let waitMs = 0; id && selection === selectionCount; waitMs = QUERY_WAIT_MS) {
    try {
      const query = await fetchJson(`${getQueryPath(id)}?wait_ms=${waitMs}`);
      if (selection === selectionCount) {
        showSelection({ ...query, earlier_nodes: earlierNodes });
      }
      if (!isFinal(query) && query.attempt > earlierNodes.length + 1) {
        earlierNodes = (await fetchAnnotations(id)).earlier_nodes ?? [];
      }
      if (isFinal(query)) {
        const annotated = { ...query, ...(await fetchAnnotations(id)) };
        if (selection === selectionCount) {
          renderDetail(annotated, cluster);
          showSharing(annotated);
        }
        return;
      }
    } catch (error) {
      if (!isTransient(error) && selection === selectionCount) {
        showSelection(null, error.status === 404 ? `Query ${id} does not exist, has expired, or belongs to another user who has not shared it, or needs grants that you lack.` : error.message);
        return;
      }
      await sleep(REFRESH_INTERVAL_MS);
    }
  }
}

// The fragment is the selection, so these cannot be links.
document.querySelectorAll("nav button").forEach((button) =>
  button.addEventListener("click", () => document.getElementById(button.dataset.target).focus()),
);
initializeEditor(selectQuery);
initializeTables();
initializeSharing();
addEventListener("pointerdown", () => (isPointerDown = true));
["pointerup", "pointercancel", "contextmenu", "blur"].forEach((type) => addEventListener(type, () => (isPointerDown = false)));
addEventListener("hashchange", followSelection);
await refreshOverview();
followSelection();
while (true) {
  await sleep(REFRESH_INTERVAL_MS);
  if (!document.hidden) {
    await refreshOverview();
  }
}
