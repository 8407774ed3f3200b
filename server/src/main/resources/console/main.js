// Polls the node and keeps the panels current. The URL's fragment is the selected query's ID.

import { renderAccuracy } from "./accuracy.js";
import { fetchJson, getElapsedMs, getQueryPath, isFinal } from "./api.js";
import { renderDetail } from "./detail.js";
import { createHtml, createRow, formatCount, formatDuration, replaceContent } from "./dom.js";
import { initializeEditor } from "./editor.js";
import { renderMap } from "./map.js";

const REFRESH_INTERVAL_MS = 1000;
const LISTED_QUERY_COUNT = 200;

/** By panel, the data that it shows. Unchanged data is not drawn again, which keeps selections. */
const renderedData = new Map();
let finalQueryId = null;

function renderIfChanged(panel, data, render) {
  const text = JSON.stringify(data);
  if (renderedData.get(panel) !== text) {
    renderedData.set(panel, text);
    render();
  }
}

function selectQuery(id) {
  location.hash = id;
}

function renderQueries(queries, selectedId) {
  const rows = queries
    .toSorted((left, right) => isFinal(left) - isFinal(right))
    .map((query) =>
      createRow(
        "td",
        [
          new Date(query.submitted_at).toLocaleTimeString(),
          query.user,
          createHtml("span", { class: query.state }, query.state),
          formatDuration(query.estimated_ms),
          formatDuration(getElapsedMs(query)),
          formatCount(query.row_count),
          query.plan_switches,
          createHtml("td", { class: "code" }, query.sql.slice(0, 300)),
        ],
        { class: query.id === selectedId ? "selected" : "", onSelect: () => selectQuery(query.id) },
      ),
    );
  const header = ["Submitted", "User", "State", "Estimated", "Actual", "Rows", "Switches", "SQL"];
  replaceContent("queries", createRow("th", header), rows);
  renderAccuracy(queries, selectQuery);
}

function renderCluster(cluster) {
  const aliveCount = cluster.nodes.filter((node) => node.state === "alive").length;
  const reachableCount = cluster.servers.filter((server) => server.is_reachable).length;
  replaceContent(
    "cluster-summary",
    `${aliveCount} of ${cluster.nodes.length} nodes up · ${reachableCount} of ${cluster.servers.length} source servers reachable`,
  );
  renderMap(cluster);
}

async function refreshPanels() {
  try {
    const [cluster, { queries }] = await Promise.all([
      fetchJson("/v1/cluster"),
      fetchJson(`/v1/queries?limit=${LISTED_QUERY_COUNT}`),
    ]);
    renderCluster(cluster);
    const selectedId = location.hash.slice(1) || queries[0]?.id;
    const elapsedTimes = queries.map(getElapsedMs);
    renderIfChanged("queries", [queries, elapsedTimes, selectedId], () => renderQueries(queries, selectedId));
    if (selectedId && selectedId !== finalQueryId) {
      const query = await fetchJson(getQueryPath(selectedId));
      finalQueryId = isFinal(query) ? query.id : null;
      renderDetail(query, cluster);
    }
    replaceContent("connection-error");
  } catch (error) {
    replaceContent("connection-error", error.message);
  }
}

async function pollNode() {
  if (!document.hidden) {
    await refreshPanels();
  }
  setTimeout(pollNode, REFRESH_INTERVAL_MS);
}

initializeEditor(selectQuery);
addEventListener("hashchange", refreshPanels);
pollNode();
