// Requests to the node that served this page.

const REQUEST_TIMEOUT_MS = 5000;
const RETRY_DELAY_MS = 500;
const MAX_RETRY_MS = 60000;

/** A response with an error status. `details` is the error object of its body. */
export class ApiError extends Error {
  constructor(status, details) {
    super(formatError(details));
    Object.assign(this, { status, details });
  }
}

/** Throws an ApiError, or a plain Error if the node did not answer within `timeoutMs`. */
export async function fetchJson(path, options = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  let response, body;
  try {
    // location.origin drops any credentials in the page's URL, which fetch would refuse.
    response = await fetch(new URL(path, location.origin), { ...options, signal: AbortSignal.timeout(timeoutMs) });
    body = await response.json();
  } catch (cause) {
    throw new Error(`No answer from ${location.host}.`, { cause });
  }
  if (!response.ok) {
    throw new ApiError(response.status, body.error);
  }
  return body;
}

/** Returns whether the same request may succeed soon. */
export function isTransient(error) {
  return !(error instanceof ApiError) || error.status === 503;
}

/** Repeats an idempotent request after transient errors, each of which `onRetry` receives. */
export async function retryRequest(sendRequest, onRetry, maxRetryMs = MAX_RETRY_MS) {
  const startMs = performance.now();
  while (true) {
    try {
      return await sendRequest();
    } catch (error) {
      if (!isTransient(error) || performance.now() - startMs > maxRetryMs) {
        throw error;
      }
      onRetry(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

export function getQueryPath(id) {
  return `/v1/queries/${encodeURIComponent(id)}`;
}

export function isFinal(query) {
  return query.state !== "queued" && query.state !== "running";
}

export function formatError(error) {
  const hint = error.hint?.replace(/^retry_after_ms=(\d+)$/, (_, millis) => `Try again in ${Math.ceil(millis / 1000)} s.`);
  return [`${error.message} (${error.sqlstate})`, error.detail, hint].filter(Boolean).join("\n");
}
