// The rows of the selected query, a few hundred at a time, and their download.

import { fetchJson, getQueryPath, retryRequest } from "./api.js";
import { createHtml, createRow, formatCount, updateContent } from "./dom.js";

const MAX_VIEW_ROW_COUNT = 500;

/** A browser takes seconds to lay out many more cells. */
const MAX_VIEW_CELL_COUNT = 15000;
const MAX_SHOWN_VALUE_LENGTH = 2000;
const PAGE_TIMEOUT_MS = 120000;

const [pager, firstButton, previousButton, nextButton] = ["pager", "first-rows", "previous-rows", "next-rows"].map((id) =>
  document.getElementById(id),
);
const downloadLinks = { csv: document.getElementById("download"), csv_raw: document.getElementById("download-raw") };

/**
 * The shown result, or null: its query, the cursor and first row index of each known page of the
 * API, the one page that is loaded, and the index of the first shown row.
 */
let result = null;

function showMessage(text) {
  updateContent("result", createRow("td", [createHtml("td", { class: "null" }, text)]));
}

/** Returns the page that holds row `rowIndex`, which is at most one past the known pages. */
async function loadPage(state, rowIndex) {
  const start = state.pageStarts.findLast((pageStart) => pageStart.rowIndex <= rowIndex);
  if (state.page?.start !== start) {
    const path = `${getQueryPath(state.query.id)}/results${start.cursor ? `?cursor=${encodeURIComponent(start.cursor)}` : ""}`;
    const showRetry = (error) => {
      if (state !== result) {
        throw error;
      }
      showMessage(`${error.message} Retrying.`);
    };
    const page = await retryRequest(() => fetchJson(path, {}, PAGE_TIMEOUT_MS), showRetry, Infinity);
    if (page.next_cursor && start === state.pageStarts.at(-1)) {
      state.pageStarts.push({ cursor: page.next_cursor, rowIndex: start.rowIndex + page.rows.length });
    }
    state.page = { ...page, start };
  }
  return state.page;
}

function createCell(value) {
  if (value === null) {
    return createHtml("td", { class: "null" }, "NULL");
  }
  const characters = [...value];
  const omittedCount = characters.length - MAX_SHOWN_VALUE_LENGTH;
  const note = omittedCount > 0 ? createHtml("span", { class: "null" }, ` … ${formatCount(omittedCount)} more characters`) : [];
  return createHtml("td", {}, characters.slice(0, MAX_SHOWN_VALUE_LENGTH).join(""), note);
}

async function showRows(firstIndex) {
  const state = result;
  if (state.isLoading) {
    return;
  }
  const rows = [];
  state.isLoading = true;
  try {
    let page = await loadPage(state, firstIndex);
    state.viewRowCount = Math.min(MAX_VIEW_ROW_COUNT, Math.ceil(MAX_VIEW_CELL_COUNT / page.columns.length));
    const endIndex = Math.min(firstIndex + state.viewRowCount, state.query.row_count);
    do {
      page = await loadPage(state, firstIndex + rows.length);
      rows.push(...page.rows.slice(firstIndex + rows.length - page.start.rowIndex, endIndex - page.start.rowIndex));
    } while (firstIndex + rows.length < endIndex && page.next_cursor);
    if (state === result) {
      state.firstIndex = firstIndex;
      const header = createRow("th", page.columns.map((column) => column.name));
      updateContent("result", header, rows.map((row) => createRow("td", row.map(createCell))));
      document.getElementById("result").parentElement.scrollTop = 0;
      const range = `${formatCount(Math.min(firstIndex + 1, endIndex))} to ${formatCount(endIndex)}`;
      updateContent("row-range", `Rows ${range} of ${formatCount(state.query.row_count)}`);
      firstButton.disabled = previousButton.disabled = firstIndex === 0;
      nextButton.disabled = endIndex === state.query.row_count;
      pager.hidden = false;
    }
  } catch (error) {
    if (state === result) {
      showMessage(error.message);
    }
  }
  state.isLoading = false;
}

/** Shows the rows of `query` if it has succeeded, and otherwise none. */
export function showResultOf(query) {
  updateContent("result");
  updateContent("download-error");
  pager.hidden = true;
  result = query?.state === "succeeded" ? { query, pageStarts: [{ cursor: null, rowIndex: 0 }] } : null;
  if (result) {
    for (const [format, link] of Object.entries(downloadLinks)) {
      link.href = new URL(`${getQueryPath(query.id)}/results?format=${format}`, location.origin);
    }
    showMessage("Loading the rows.");
    showRows(0);
  }
}

/** A browser saves an error response as a file, so the first page is read before the download. */
async function startDownload(event) {
  event.preventDefault();
  const state = result;
  if (state.isStartingDownload) {
    return;
  }
  const link = createHtml("a", { href: event.currentTarget.href, download: "" });
  state.isStartingDownload = true;
  updateContent("download-error", createHtml("span", { class: "legend" }, "Starting the download."));
  try {
    await fetchJson(`${getQueryPath(state.query.id)}/results`, {}, PAGE_TIMEOUT_MS);
    link.click();
    updateContent("download-error");
  } catch (error) {
    updateContent("download-error", error.message);
  }
  state.isStartingDownload = false;
}

Object.values(downloadLinks).forEach((link) => link.addEventListener("click", startDownload));
firstButton.addEventListener("click", () => showRows(0));
previousButton.addEventListener("click", () => showRows(result.firstIndex - result.viewRowCount));
nextButton.addEventListener("click", () => showRows(result.firstIndex + result.viewRowCount));
