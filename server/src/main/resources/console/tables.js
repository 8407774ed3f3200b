// The tables that the user may read, with their columns. Selecting a name inserts it into the SQL box.

import { fetchJson, retryRequest } from "./api.js";
import { createHtml, formatCount, updateContent } from "./dom.js";
import { insertSql } from "./editor.js";

const MAX_SHOWN_TABLE_COUNT = 100;
const LIST_TIMEOUT_MS = 30000;

const filterBox = document.getElementById("table-filter");
let tables = [];

function createName(sqlName, isStatement = false) {
  const button = createHtml("button", {}, sqlName);
  button.onclick = () => insertSql(sqlName, isStatement);
  return button;
}

function createEntry(table) {
  const columns = table.columns.map((column) =>
    createHtml("li", {}, createName(column.sql_name), " ", createHtml("span", { class: "legend" }, column.type)),
  );
  const preview = createHtml("li", {}, createName(`SELECT * FROM ${table.sql_name} LIMIT 100`, true));
  return createHtml(
    "details",
    { "data-key": table.sql_name },
    createHtml("summary", {}, table.sql_name),
    createHtml("ul", {}, columns, preview),
  );
}

function renderTables() {
  const filter = filterBox.value.trim().toLowerCase();
  const matches = tables.filter((table) =>
    [table, ...table.columns].some((relation) => relation.sql_name.toLowerCase().includes(filter)),
  );
  const omittedCount = matches.length - MAX_SHOWN_TABLE_COUNT;
  const note = omittedCount > 0 ? `${formatCount(omittedCount)} more; use the filter.` : "";
  updateContent(
    "tables",
    matches.slice(0, MAX_SHOWN_TABLE_COUNT).map(createEntry),
    createHtml("p", { class: "legend" }, matches.length === 0 ? "No table matches." : note),
  );
}

function showError(text) {
  updateContent("tables", createHtml("p", { class: "error" }, text));
}

async function loadTables() {
  try {
    const showRetry = (error) => tables.length === 0 && showError(`${error.message} Retrying.`);
    ({ tables } = await retryRequest(() => fetchJson("/v1/tables", {}, LIST_TIMEOUT_MS), showRetry));
    renderTables();
  } catch (error) {
    showError(error.message);
  }
}

export function initializeTables() {
  filterBox.addEventListener("input", renderTables);
  filterBox.addEventListener("focus", loadTables);
  loadTables();
}
