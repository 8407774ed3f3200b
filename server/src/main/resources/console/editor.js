// The SQL box: submits a query, follows its progress and shows the first rows of its result.

import { fetchJson, formatError, getQueryPath, isFinal } from "./api.js";
import { createHtml, createRow, formatCount, formatDuration, replaceContent } from "./dom.js";

const MAX_SHOWN_ROW_COUNT = 500;
const POLL_WAIT_MS = 250;

const [sqlBox, runButton, cancelButton, progressBar] = ["sql", "run", "cancel", "progress"].map((id) =>
  document.getElementById(id),
);

function showStatus(text, className = "") {
  replaceContent("run-status", createHtml("span", { class: className }, text));
}

function showRows(page) {
  const createCell = (value) => createHtml("td", { class: value === null ? "null" : "" }, value ?? "NULL");
  const rows = page.rows.slice(0, MAX_SHOWN_ROW_COUNT).map((row) => createRow("td", row.map(createCell)));
  replaceContent("result", createRow("th", page.columns.map((column) => column.name)), rows);
  return rows.length;
}

async function waitForQuery(id) {
  const startMs = performance.now();
  while (true) {
    const query = await fetchJson(`${getQueryPath(id)}?wait_ms=${POLL_WAIT_MS}`);
    if (isFinal(query)) {
      return query;
    }
    const elapsedMs = performance.now() - startMs;
    progressBar.value = Math.min(0.95, elapsedMs / Math.max(1, query.estimated_ms));
    showStatus(`${query.state}: ${formatDuration(elapsedMs)} of about ${formatDuration(query.estimated_ms)}`);
  }
}

async function runQuery(selectQuery) {
  const { id } = await fetchJson("/v1/queries", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ sql: sqlBox.value }),
  });
  cancelButton.onclick = () =>
    fetchJson(getQueryPath(id), { method: "DELETE" }).catch((error) => showStatus(error.message, "error"));
  cancelButton.disabled = false;
  selectQuery(id);
  const query = await waitForQuery(id);
  if (query.state !== "succeeded") {
    throw new Error(query.error ? formatError(query.error) : query.state);
  }
  const shownCount = showRows(await fetchJson(`${getQueryPath(id)}/results`));
  const truncation = shownCount < query.row_count ? `; the first ${shownCount} are shown` : "";
  progressBar.value = 1;
  showStatus(`${formatCount(query.row_count)} rows in ${formatDuration(query.actual_ms)}${truncation}`);
}

export function initializeEditor(selectQuery) {
  runButton.addEventListener("click", async () => {
    runButton.disabled = true;
    progressBar.value = 0;
    replaceContent("result");
    showStatus("submitting");
    await runQuery(selectQuery).catch((error) => showStatus(error.message, "error"));
    runButton.disabled = false;
    cancelButton.disabled = true;
  });
  sqlBox.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      runButton.click();
    }
  });
}
