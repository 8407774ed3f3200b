// The button that shares the selected query.

import { fetchJson, getQueryPath } from "./api.js";
import { updateContent } from "./dom.js";

let shownQuery = null;

/** Hides the button unless the annotations of `query` let the user share it. */
export function showSharing(query) {
  shownQuery = query?.can_share ? query : null;
  document.getElementById("sharing").hidden = !shownQuery;
  updateContent("share", query?.is_shared ? "Stop sharing" : "Share");
  updateContent("share-status", query?.is_shared ? `Users with the same grants can open ${location.origin}/#${query.id}` : "");
}

async function toggleSharing() {
  const query = shownQuery;
  try {
    const annotations = await fetchJson(`${getQueryPath(query.id)}/share`, { method: query.is_shared ? "DELETE" : "PUT" });
    if (query === shownQuery) {
      showSharing({ ...query, ...annotations });
    }
  } catch (error) {
    if (query === shownQuery) {
      updateContent("share-status", error.message);
    }
  }
}

export function initializeSharing() {
  document.getElementById("share").addEventListener("click", toggleSharing);
}
