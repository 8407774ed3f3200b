// Requests to the node that served this page.

export async function fetchJson(path, options = {}) {
  // location.origin drops any credentials in the page's URL, which fetch would refuse.
  const response = await fetch(new URL(path, location.origin), options);
  const body = await response.json();
  if (!response.ok) {
    throw new Error(formatError(body.error));
  }
  return body;
}

export function getQueryPath(id) {
  return `/v1/queries/${encodeURIComponent(id)}`;
}

export function isFinal(query) {
  return query.state !== "queued" && query.state !== "running";
}

export function getElapsedMs(query) {
  return query.actual_ms ?? Math.max(0, Date.now() - Date.parse(query.submitted_at));
}

export function formatError(error) {
  return `${error.message} (${error.sqlstate})${error.hint ? ` ${error.hint}` : ""}`;
}
