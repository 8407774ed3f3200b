// One query: where its time went, its stage timeline and its plan switches.

import { formatError, getElapsedMs } from "./api.js";
import { createHtml, createRow, formatCount, formatDuration, replaceContent } from "./dom.js";

const CAUSE_LABELS = {
  queue: "waiting for a slot",
  source: "source server",
  network: "network",
  node: "Crosswind node",
  other: "planning, saving and delivery",
};

let selectedStageId = null;

/** Returns a stage's time as consecutive segments. */
function listSegments(stage) {
  const durations = {
    queue: stage.queue_ms,
    [stage.site === stage.node ? "node" : "source"]: stage.source_ms,
    network: stage.network_ms,
  };
  let endMs = stage.start_ms;
  return Object.entries(durations).map(([cause, durationMs]) => {
    endMs += durationMs;
    return { cause, startMs: endMs - durationMs, endMs, stage };
  });
}

function getEndMs(stage) {
  return listSegments(stage).at(-1).endMs;
}

/** Follows the input that finished last, from the stage that finished last. */
function findCriticalPath(stages) {
  const path = [];
  let candidates = stages.filter((stage) => stage.is_in_final_plan);
  while (candidates.length > 0) {
    const last = candidates.reduce((left, right) => (getEndMs(right) >= getEndMs(left) ? right : left));
    path.push(last);
    candidates = stages.filter((stage) => last.inputs.includes(stage.id));
  }
  return path;
}

/** Sums the critical path by cause. Where a stage overlaps its input, the input's time counts. */
function attributeTime(path, elapsedMs) {
  const totals = Object.fromEntries(Object.keys(CAUSE_LABELS).map((cause) => [cause, { totalMs: 0, longestMs: 0 }]));
  let coveredMs = 0;
  for (const segment of path.toReversed().flatMap(listSegments)) {
    const durationMs = Math.max(0, Math.min(segment.endMs, elapsedMs) - Math.max(segment.startMs, coveredMs));
    const total = totals[segment.cause];
    total.totalMs += durationMs;
    if (durationMs > total.longestMs) {
      Object.assign(total, { longestMs: durationMs, site: segment.stage.site });
    }
    coveredMs = Math.max(coveredMs, segment.endMs);
  }
  totals.other.totalMs = elapsedMs - Object.values(totals).reduce((sum, total) => sum + total.totalMs, 0);
  return Object.entries(totals).map(([cause, total]) => ({ cause, ...total }));
}

function createVerdict(path, elapsedMs) {
  const totals = attributeTime(path, elapsedMs);
  const largest = totals.reduce((left, right) => (right.totalMs > left.totalMs ? right : left));
  const percent = Math.round((100 * largest.totalMs) / elapsedMs);
  const location = largest.site ? `, mostly ${largest.cause === "network" ? "from" : "at"} ${largest.site}` : "";
  return [
    createHtml("p", { class: "verdict" }, `${percent}% of the time: ${CAUSE_LABELS[largest.cause]}${location}`),
    createHtml(
      "div",
      { class: "breakdown" },
      totals.map((total) => createHtml("span", { class: total.cause, style: { flexGrow: total.totalMs } })),
    ),
    createHtml(
      "p",
      { class: "legend" },
      "Critical path (bold stages):",
      totals.flatMap((total) => [
        createHtml("span", { class: `swatch ${total.cause}` }),
        `${CAUSE_LABELS[total.cause]} ${formatDuration(total.totalMs)}`,
      ]),
      ". A black line is a stage's estimate.",
    ),
  ];
}

function createTrack(stage, switches, scaleMs) {
  const createBar = (className, startMs, endMs) => {
    const width = Math.max(0, Math.min(endMs, scaleMs) - startMs);
    const style = { left: `${(100 * startMs) / scaleMs}%`, width: `${(100 * width) / scaleMs}%` };
    return createHtml("span", { class: className, style });
  };
  return createHtml(
    "td",
    { class: "track" },
    listSegments(stage).map((segment) => createBar(`segment ${segment.cause}`, segment.startMs, segment.endMs)),
    createBar("estimate", stage.start_ms, stage.start_ms + stage.estimated_ms),
    switches.map((planSwitch) => createBar("switch", planSwitch.at_ms, planSwitch.at_ms)),
  );
}

function createStageRows(query, path, elapsedMs) {
  const scaleMs = Math.max(elapsedMs, query.estimated_ms, ...query.stages.map(getEndMs));
  const header = ["Stage", "Site", "State", "Rows (estimated)", "Time (estimated)", "Queue", "Run", "Network"];
  const rows = query.stages.map((stage) => {
    const cells = [
      stage.id,
      stage.site,
      stage.state,
      `${formatCount(stage.actual_rows)} (${formatCount(stage.estimated_rows)})`,
      `${formatDuration(stage.actual_ms)} (${formatDuration(stage.estimated_ms)})`,
      ...[stage.queue_ms, stage.source_ms, stage.network_ms].map(formatDuration),
      createTrack(stage, query.switches, scaleMs),
    ];
    const classes = {
      critical: path.includes(stage),
      abandoned: !stage.is_in_final_plan,
      selected: stage.id === selectedStageId,
    };
    return createRow("td", cells, {
      class: Object.keys(classes).filter((name) => classes[name]).join(" "),
      onSelect: () => {
        selectedStageId = stage.id === selectedStageId ? null : stage.id;
        renderDetail(query);
      },
    });
  });
  return [createRow("th", [...header, `0 to ${formatDuration(scaleMs)}`]), ...rows];
}

function describeSwitch(planSwitch) {
  const gain = formatDuration(planSwitch.predicted_gain_ms);
  return `Plan switch at ${formatDuration(planSwitch.at_ms)}: ${planSwitch.reason}. Predicted gain ${gain}.`;
}

export function renderDetail(query) {
  const elapsedMs = Math.max(1, getElapsedMs(query));
  const path = findCriticalPath(query.stages);
  const times = `${formatDuration(elapsedMs)}, estimated ${formatDuration(query.estimated_ms)}`;
  const selectedStage = query.stages.find((stage) => stage.id === selectedStageId);
  replaceContent("detail-id", `${query.id} · ${query.user} · ${query.state} · ${times}`);
  replaceContent("verdict", path.length > 0 ? createVerdict(path, elapsedMs) : []);
  replaceContent("detail-error", query.error ? formatError(query.error) : "");
  replaceContent("switches", query.switches.map((planSwitch) => createHtml("li", {}, describeSwitch(planSwitch))));
  replaceContent("stages", createStageRows(query, path, elapsedMs));
  replaceContent("detail-sql", selectedStage ? `-- stage ${selectedStage.id}\n${selectedStage.sql}` : query.sql);
}
