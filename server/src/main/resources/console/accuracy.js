// Each succeeded query's actual time divided by its estimate, over time, on a logarithmic axis.

import { createSvg, formatDuration, updateContent } from "./dom.js";

const PLOT = { left: 38, right: 412, middle: 102, pixelsPerDoubling: 30 };
const MAX_DOUBLING_COUNT = 3;
const TOLERANCE = 0.3;

function getY(ratio) {
  const doublings = Math.max(-MAX_DOUBLING_COUNT, Math.min(MAX_DOUBLING_COUNT, Math.log2(ratio)));
  return PLOT.middle - PLOT.pixelsPerDoubling * doublings;
}

function getRelativeError(query) {
  return Math.abs(query.estimated_ms - query.actual_ms) / Math.max(1, query.actual_ms);
}

export function renderAccuracy(allQueries, selectQuery) {
  const queries = allQueries.filter((query) => query.state === "succeeded");
  const times = queries.map((query) => Date.parse(query.submitted_at));
  const [start, end] = [Math.min(...times), Math.max(...times)];
  const [bandTop, bandBottom] = [getY(1 / (1 - TOLERANCE)), getY(1 / (1 + TOLERANCE))];
  const width = PLOT.right - PLOT.left;
  const axes = [0.125, 0.25, 0.5, 1, 2, 4, 8].flatMap((ratio) => [
    createSvg("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(ratio), y2: getY(ratio), class: "axis" }),
    createSvg("text", { x: 18, y: getY(ratio) + 4 }, ratio < 1 ? `1/${1 / ratio}` : `${ratio}×`),
  ]);
  const points = queries.map((query, index) =>
    createSvg(
      "circle",
      {
        cx: PLOT.left + 4 + ((width - 8) * (times[index] - start)) / Math.max(1, end - start),
        cy: getY(Math.max(1, query.actual_ms) / Math.max(1, query.estimated_ms)),
        r: 2.5,
        "data-key": query.id,
        class: `mark ${getRelativeError(query) <= TOLERANCE ? "good" : "warning"}`,
        onSelect: () => selectQuery(query.id),
      },
      createSvg("title", {}, `${formatDuration(query.actual_ms)}, estimated ${formatDuration(query.estimated_ms)}`),
    ),
  );
  const timeLabels = (queries.length > 0 ? [start, end] : []).map((time, index) =>
    createSvg("text", { x: PLOT.left + 32 + index * (width - 64), y: 212 }, new Date(time).toLocaleTimeString()),
  );
  const band = { x: PLOT.left, y: bandTop, width, height: bandBottom - bandTop, class: "band" };
  updateContent("accuracy", createSvg("rect", band), axes, points, timeLabels);
  const errors = queries.map(getRelativeError).sort((left, right) => left - right);
  const medianPercent = Math.round(100 * errors[Math.floor(errors.length / 2)]);
  updateContent(
    "accuracy-summary",
    queries.length > 0
      ? `Median error ${medianPercent}% over ${queries.length} queries. The band is ±30%.`
      : "No query has succeeded yet.",
  );
}
