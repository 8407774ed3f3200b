// One query: where its time went, its stage timeline and its plan switches.

import { formatError, isFinal } from "./api.js";
import { createHtml, createRow, formatCount, formatDuration, updateContent } from "./dom.js";

const CAUSE_LABELS = {
  queue: "waiting for a slot",
  source: "source server",
  network: "network",
  node: "Crosswind node",
  planning: "planning",
  earlier: "earlier attempts, which a failure ended",
  replaced: "replaced plans",
  pending: "not yet reported",
  delivery: "saving or sending the result",
};
const OPTIONAL_CAUSES = ["earlier", "replaced", "pending"];

/** The stages of one plan are dispatched within this time. */
const DISPATCH_TOLERANCE_MS = 50;

/** Stage numbers repeat in every query, so the selection names both. */
let selectedStageKey = null;

function getStageKey(query, stage) {
  return `${query.id}/${stage.id}`;
}

function getRegion(site, cluster) {
  return (cluster.nodes.find((node) => node.id === site) ?? cluster.servers.find((server) => server.name === site))?.region;
}

/** Names the regions on the way through `sites`. */
function describeRoute(sites, cluster) {
  const regions = [...new Set(sites.map((site) => getRegion(site, cluster)).filter(Boolean))];
  if (regions.length < 2) {
    return regions.length === 1 ? `within ${regions[0]}` : "";
  }
  const relays = regions.slice(1, -1);
  return `between ${regions[0]} and ${regions.at(-1)}${relays.length > 0 ? ` through ${relays.join(" and ")}` : ""}`;
}

/** Returns a stage's time as consecutive segments. Work that runs ahead of its transfer counts as network time. */
function listSegments(stage) {
  const backlogMs = stage.backlog_ms ?? 0;
  const durations = {
    queue: stage.queue_ms,
    [stage.site === stage.node ? "node" : "source"]: stage.source_ms - backlogMs,
    network: stage.network_ms + backlogMs,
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

/** Follows the input that finished last, from the stage that finished last or is still running. */
function findCriticalPath(stages) {
  const path = [];
  let candidates = stages.filter((stage) => stage.is_in_final_plan && stage.actual_ms > 0);
  while (candidates.length > 0) {
    const last = candidates.reduce((left, right) => (getEndMs(right) >= getEndMs(left) ? right : left));
    path.push(last);
    candidates = stages.filter((stage) => last.inputs.includes(stage.id) && stage.actual_ms > 0);
  }
  return path;
}

function locateSegment({ cause, stage }, receiverNode, cluster) {
  return cause === "network" ? describeRoute([stage.site, stage.node, stage.relay, receiverNode], cluster) : `at ${stage.site}`;
}

/** Returns the node of a stage of the same plan that reads `stage`, preferably another node, or else the coordinator. */
function findReceiverNode(stage, query) {
  const nodes = query.stages
    .filter((other) => other.inputs.includes(stage.id) && other.is_in_final_plan === stage.is_in_final_plan)
    .map((other) => other.node);
  return nodes.find((node) => node !== stage.node) ?? nodes[0] ?? query.node;
}

/** Names where the abandoned stages spent the longest time before the switch at `switchMs`. */
function locateReplacedWork(query, cluster, switchMs) {
  const getDurationMs = (segment) => Math.min(segment.endMs, switchMs) - segment.startMs;
  const [longest] = query.stages
    .filter((stage) => !stage.is_in_final_plan)
    .flatMap(listSegments)
    .toSorted((left, right) => getDurationMs(right) - getDurationMs(left));
  return longest ? locateSegment(longest, findReceiverNode(longest.stage, query), cluster) : "";
}

function locateDelivery(query, cluster) {
  const copyNode = query.result_nodes?.find((node) => node !== query.node);
  return copyNode
    ? `on the link from ${query.node} to ${copyNode}, ${describeRoute([query.node, copyNode], cluster)}`
    : `from ${query.node} to the query log or the SQL client`;
}

/**
 * Sums the critical path by cause. Where a stage overlaps its input, the input's time counts. A gap
 * before a stage is the time of a replaced plan up to the switch or its dispatch, and then network time.
 */
function attributeTime(query, cluster, path, elapsedMs) {
  const totals = new Map(Object.keys(CAUSE_LABELS).map((cause) => [cause, { cause, totalMs: 0, longestMs: 0 }]));
  let coveredMs = 0;
  const addInterval = (cause, endMs, location) => {
    const durationMs = Math.max(0, Math.min(endMs, elapsedMs) - coveredMs);
    const total = totals.get(cause);
    total.totalMs += durationMs;
    if (durationMs > total.longestMs) {
      Object.assign(total, { longestMs: durationMs, location });
    }
    coveredMs += durationMs;
  };
  const firstDispatchMs = Math.min(...query.stages.map((stage) => stage.dispatch_ms ?? stage.start_ms));
  addInterval(
    query.attempt > 1 ? "earlier" : "planning",
    firstDispatchMs,
    query.earlier_nodes?.length > 0 ? `on ${query.earlier_nodes.join(" and ")}` : "",
  );
  path.toReversed().forEach((stage, index, stages) => {
    const [senderNode, receiverNode] = [stages[index - 1]?.node ?? query.node, stages[index + 1]?.node ?? findReceiverNode(stage, query)];
    // A hedge is dispatched before the switch that adopts it.
    const switchMs = Math.max(
      query.switches.findLast((planSwitch) => planSwitch.at_ms <= stage.start_ms)?.at_ms ?? 0,
      query.switches.length > 0 && stage.dispatch_ms > firstDispatchMs + DISPATCH_TOLERANCE_MS ? stage.dispatch_ms : 0,
    );
    addInterval("replaced", switchMs, locateReplacedWork(query, cluster, switchMs));
    addInterval("network", stage.start_ms, describeRoute([senderNode, stage.node], cluster));
    for (const segment of listSegments(stage)) {
      addInterval(segment.cause, segment.endMs, locateSegment(segment, receiverNode, cluster));
    }
  });
  if (isFinal(query)) {
    addInterval("delivery", elapsedMs, locateDelivery(query, cluster));
  } else {
    addInterval("pending", elapsedMs);
  }
  return [...totals.values()];
}

function createVerdict(totals, elapsedMs) {
  const largest = totals.reduce((left, right) => (right.totalMs > left.totalMs ? right : left));
  const percent = Math.round((100 * largest.totalMs) / elapsedMs);
  const location = largest.location ? `, mostly ${largest.location}` : "";
  const lostWorkNotes = Object.entries({ earlier: "failed attempts", replaced: "replaced work" }).map(([cause, label]) => {
    const lost = totals.find((total) => total.cause === cause && total !== largest && total.location);
    return lost ? `, after ${formatDuration(lost.totalMs)} of ${label} ${lost.location}` : "";
  });
  return [
    createHtml("p", { class: "verdict" }, `${percent}% of the time: ${CAUSE_LABELS[largest.cause]}${location}${lostWorkNotes.join("")}`),
    createHtml(
      "div",
      { class: "breakdown" },
      totals.map((total) => createHtml("span", { class: total.cause, style: { flexGrow: total.totalMs } })),
    ),
    createHtml(
      "p",
      { class: "legend" },
      "Critical path (bold stages):",
      totals.filter((total) => !OPTIONAL_CAUSES.includes(total.cause) || total.totalMs > 0).flatMap((total) => [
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

function createStageRows(query, cluster, path, elapsedMs) {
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
      selected: getStageKey(query, stage) === selectedStageKey,
    };
    return createRow("td", cells, {
      class: Object.keys(classes).filter((name) => classes[name]).join(" "),
      "data-key": getStageKey(query, stage),
      onSelect: () => {
        selectedStageKey = classes.selected ? null : getStageKey(query, stage);
        renderDetail(query, cluster);
      },
    });
  });
  return [createRow("th", [...header, `0 to ${formatDuration(scaleMs)}`]), ...rows];
}

function describeSwitch(planSwitch) {
  const gain = formatDuration(planSwitch.predicted_gain_ms);
  return `Plan switch at ${formatDuration(planSwitch.at_ms)}: ${planSwitch.reason}. Predicted gain ${gain}.`;
}

/** Shows `message` instead of a query. */
export function clearDetail(message) {
  ["detail-id", "verdict", "detail-error", "switches", "stages"].forEach((id) => updateContent(id));
  updateContent("detail-sql", message);
}

export function renderDetail(query, cluster) {
  const elapsedMs = Math.max(1, query.elapsed_ms);
  const path = findCriticalPath(query.stages);
  const totals = attributeTime(query, cluster, path, elapsedMs);
  const times = `${formatDuration(elapsedMs)}, estimated ${formatDuration(query.estimated_ms)}`;
  const selectedStage = query.stages.find((stage) => getStageKey(query, stage) === selectedStageKey);
  updateContent("detail-id", `${query.id} · ${query.user} · ${query.state} · ${times}`);
  updateContent("verdict", path.length > 0 ? createVerdict(totals, elapsedMs) : []);
  const skipped = query.skipped_sources?.length > 0 ? `The result lacks the partitions of ${query.skipped_sources.join(", ")}.` : "";
  updateContent("detail-error", query.error ? formatError(query.error) : [skipped, ...(query.warnings ?? [])].join(" ").trim());
  updateContent("switches", query.switches.map((planSwitch) => createHtml("li", {}, describeSwitch(planSwitch))));
  updateContent("stages", createStageRows(query, cluster, path, elapsedMs));
  updateContent("detail-sql", selectedStage ? `-- stage ${selectedStage.id}\n${selectedStage.sql}` : query.sql);
}
