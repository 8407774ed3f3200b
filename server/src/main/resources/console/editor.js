// The SQL box: submits a query, and shows the progress of the selected one and cancels it.

import { fetchJson, formatError, getQueryPath, isFinal, retryRequest } from "./api.js";
import { createHtml, formatCount, formatDuration, updateContent } from "./dom.js";

/** A submission may wait for analysis, planning and a new leader. */
const SUBMIT_TIMEOUT_MS = 60000;
const MAX_CAPTION_LENGTH = 300;

const [sqlBox, runButton, cancelButton, progressBar] = ["sql", "run", "cancel", "progress"].map((id) =>
  document.getElementById(id),
);

/** The text that a saved query also holds. Any other text is a draft, which a selection keeps. */
let savedSql = "";
let selectedId = null;

/** The text of the selected query, and the latest submission with the comments that the server trims. */
let selectedSql = null;
let submission = {};

/** Names the query of the status and the rows, unless the SQL box holds it. */
function showResultCaption() {
  const isInBox = selectedSql === null || selectedSql === sqlBox.value;
  updateContent("result-sql", isInBox ? "" : `Selected query, which is not the text above: ${selectedSql.slice(0, MAX_CAPTION_LENGTH)}`);
}

function storeEditorState() {
  sessionStorage.setItem("editor", JSON.stringify({ text: sqlBox.value, savedSql, submission }));
}

function restoreEditorState() {
  const state = JSON.parse(sessionStorage.getItem("editor"));
  const isReload = performance.getEntriesByType("navigation")[0].type !== "navigate";
  // A link to a query shows that query's text.
  if (state && (isReload || (!location.hash && ![state.savedSql, state.submission.sql].includes(state.text)))) {
    ({ text: sqlBox.value, savedSql, submission } = state);
  }
}

function showStatus(text, className = "") {
  updateContent("run-status", createHtml("span", { class: className }, text));
}

function showRetry(error) {
  showStatus(`${error.message} Retrying.`, "error");
}

/** Shows the error's line and column, and moves the caret there. `position` counts code points from 1. */
function showSubmissionError(error, sql) {
  const position = error.details?.position;
  if (!position) {
    showStatus(error.message, "error");
    return;
  }
  const prefix = [...sql].slice(0, position - 1).join("");
  const lines = prefix.split("\n");
  showStatus(`Line ${lines.length}, column ${[...lines.at(-1)].length + 1}: ${error.message}`, "error");
  if (sqlBox.value === sql) {
    // Only a new focus scrolls to the caret.
    sqlBox.blur();
    sqlBox.setSelectionRange(prefix.length, prefix.length);
    sqlBox.focus();
  }
}

async function submitQuery(selectQuery) {
  const sql = sqlBox.value;
  // crypto.randomUUID exists only over HTTPS and on localhost.
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const request = {
    method: "POST",
    headers: { "Content-Type": "application/json", "Idempotency-Key": key },
    body: JSON.stringify({ sql }),
  };
  selectQuery("");
  showStatus("submitting");
  const hadFocus = document.activeElement === runButton;
  runButton.disabled = true;
  try {
    const { id } = await retryRequest(() => fetchJson("/v1/queries", request, SUBMIT_TIMEOUT_MS), showRetry);
    submission = { id, sql };
    selectQuery(id);
  } catch (error) {
    showSubmissionError(error, sql);
  }
  runButton.disabled = false;
  if (hadFocus && [document.body, runButton].includes(document.activeElement)) {
    runButton.focus();
  }
}

function cancelQuery() {
  const path = getQueryPath(selectedId);
  retryRequest(() => fetchJson(path, { method: "DELETE" }), showRetry).catch((error) => showStatus(error.message, "error"));
}

/** Shows the state of the selected query, which is null if there is none. */
export function showQueryInEditor(query) {
  const isNewSelection = (query?.id ?? null) !== selectedId;
  selectedId = query?.id ?? null;
  cancelButton.disabled = !query || isFinal(query);
  selectedSql = query && (query.id === submission.id ? submission.sql : query.sql.replace(/\r\n?/g, "\n"));
  if (query && isNewSelection && [savedSql, "", selectedSql].includes(sqlBox.value)) {
    sqlBox.value = selectedSql;
    savedSql = selectedSql.trim().replace(/\s*;$/, "") === query.sql || query.id !== submission.id ? selectedSql : "";
  }
  showResultCaption();
  if (!query) {
    progressBar.value = 0;
    if (location.hash || (isNewSelection && !runButton.disabled)) {
      showStatus("");
    }
    return;
  }
  progressBar.value = isFinal(query) && query.state !== "succeeded" ? 0 : (query.progress ?? 0);
  if (!isFinal(query)) {
    showStatus(`${query.state}: ${formatDuration(query.elapsed_ms)} of about ${formatDuration(query.elapsed_ms + query.remaining_ms)}`);
  } else if (query.error) {
    showStatus(formatError(query.error), "error");
  } else {
    showStatus(`${formatCount(query.row_count)} ${query.row_count === 1 ? "row" : "rows"} in ${formatDuration(query.actual_ms)}`);
  }
}

/** `isStatement` replaces the text, because a query is one statement. */
export function insertSql(text, isStatement = false) {
  const prefix = sqlBox.value.slice(0, sqlBox.selectionStart);
  const separator = !isStatement && /[\w")*]$/.test(prefix) ? " " : "";
  sqlBox.focus();
  if (isStatement) {
    sqlBox.select();
  }
  // No other way to change the text keeps the undo history.
  document.execCommand("insertText", false, separator + text);
}

export function initializeEditor(selectQuery) {
  restoreEditorState();
  addEventListener("pagehide", storeEditorState);
  sqlBox.addEventListener("input", showResultCaption);
  // `detail` counts the clicks of a double click.
  runButton.addEventListener("click", (event) => event.detail <= 1 && submitQuery(selectQuery));
  cancelButton.addEventListener("click", cancelQuery);
  sqlBox.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) {
      runButton.click();
    }
  });
}
