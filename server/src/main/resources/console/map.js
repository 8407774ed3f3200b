// The map of regions, the links between them and the load of their source servers.

import { createHtml, createRow, createSvg, formatCount, formatDuration, updateContent } from "./dom.js";

const CENTER = { x: 320, y: 212 };
const RADIUS = { x: 255, y: 165 };
const REGION_WIDTH = 116;
const SERVERS_PER_ROW = 8;
const SERVER_PITCH = 13;
const MAX_LABELED_LINK_COUNT = 15;

/** The values at which a measurement is a warning, and bad. They depend on nothing else. */
const THRESHOLDS = { slowdown: [1.5, 3], rttMs: [250, 400], mbitS: [20, 5], lossRate: [0.01, 0.03] };
const SEVERITIES = ["good", "warning", "bad"];

/** Bandwidth is measured by transfers, so that of an idle link grows old. Nodes repeat an unchanged value every 30 s. */
const MAX_FRESH_AGE_MS = 60000;
const MIN_SHOWN_AGE_MS = 3000;

function getSeverity(value, [warning, bad]) {
  return [warning, bad].filter((threshold) => (bad > warning ? value >= threshold : value <= threshold)).length;
}

function classifyServer(server) {
  return server.is_reachable ? SEVERITIES[getSeverity(server.slowdown, THRESHOLDS.slowdown)] : "down";
}

function describeLoad(server) {
  return server.is_reachable ? `${server.slowdown.toFixed(1)}× slower than idle` : "unreachable";
}

/** Merges the two directions of each link into their worse values. */
function mergeLinks(links) {
  const linksByPair = new Map();
  for (const link of links.filter((link) => link.from_region !== link.to_region)) {
    const regions = [link.from_region, link.to_region].sort();
    const key = JSON.stringify(regions);
    const other = linksByPair.get(key) ?? link;
    const [slowest] = [link, other].toSorted((left, right) => isUnmeasured(left) - isUnmeasured(right) || left.mbit_s - right.mbit_s);
    linksByPair.set(key, {
      regions,
      rtt_ms: Math.max(link.rtt_ms, other.rtt_ms),
      mbit_s: slowest.mbit_s,
      loss_rate: Math.max(link.loss_rate, other.loss_rate),
      bandwidth_age_ms: slowest.bandwidth_age_ms,
    });
  }
  return [...linksByPair.values()];
}

/** The bandwidth of such a link is the planner's default. */
function isUnmeasured(link) {
  return link.mbit_s > 0 && link.bandwidth_age_ms === null;
}

function isStale(link) {
  return isUnmeasured(link) || link.bandwidth_age_ms > MAX_FRESH_AGE_MS;
}

function classifyLink(link) {
  if (link.mbit_s === 0) {
    return "down";
  }
  const severity = Math.max(
    getSeverity(link.rtt_ms, THRESHOLDS.rttMs),
    getSeverity(link.loss_rate, THRESHOLDS.lossRate),
    isStale(link) ? 0 : getSeverity(link.mbit_s, THRESHOLDS.mbitS),
  );
  return severity === 0 && isStale(link) ? "stale" : SEVERITIES[severity];
}

function listLinkLabels(link) {
  if (link.mbit_s === 0) {
    return ["down"];
  }
  const roundTrip = `${formatCount(link.rtt_ms)} ms`;
  if (isUnmeasured(link)) {
    return [roundTrip, "unmeasured"];
  }
  const labels = [roundTrip, `${link.mbit_s.toFixed(link.mbit_s < 10 ? 1 : 0)} Mbit/s`];
  return link.bandwidth_age_ms > MIN_SHOWN_AGE_MS ? [...labels, `${formatDuration(link.bandwidth_age_ms)} ago`] : labels;
}

function drawLink(link, positions) {
  const [from, to] = link.regions.map((region) => positions.get(region));
  const labels = listLinkLabels(link);
  const line = { x1: from.x, y1: from.y, x2: to.x, y2: to.y, class: `link ${classifyLink(link)}` };
  const [x, y] = [(from.x + to.x) / 2, (from.y + to.y) / 2];
  return {
    line: createSvg("line", line, createSvg("title", {}, `${link.regions.join(" ↔ ")}: ${labels.join(", ")}`)),
    label: [
      createSvg("rect", { x: x - 25, y: y - 12, width: 50, height: 2 + 11 * labels.length, fill: "white" }),
      ...labels.map((text, index) => createSvg("text", { x, y: y - 2 + 11 * index, class: "link-label" }, text)),
    ],
  };
}

function drawServer(server, index) {
  return createSvg(
    "rect",
    {
      x: 7 + SERVER_PITCH * (index % SERVERS_PER_ROW),
      y: 38 + SERVER_PITCH * Math.floor(index / SERVERS_PER_ROW),
      width: SERVER_PITCH - 2,
      height: SERVER_PITCH - 2,
      rx: 2,
      class: `mark ${classifyServer(server)}`,
    },
    createSvg("title", {}, `${server.name}: ${describeLoad(server)}, ${server.running} running, ${server.queued} queued`),
  );
}

function drawRegion(region, position, cluster) {
  const servers = cluster.servers.filter((server) => server.region === region);
  const nodes = cluster.nodes.filter((node) => node.region === region);
  const aliveCount = nodes.filter((node) => node.state === "alive").length;
  const height = 43 + SERVER_PITCH * Math.ceil(servers.length / SERVERS_PER_ROW);
  const x = REGION_WIDTH / 2;
  return createSvg(
    "g",
    { transform: `translate(${position.x - x} ${position.y - height / 2})` },
    createSvg("rect", { width: REGION_WIDTH, height, rx: 6, class: "region" }),
    createSvg("text", { x, y: 17, class: "region-name" }, region),
    createSvg(
      "text",
      { x, y: 31, class: aliveCount < nodes.length ? "mark bad" : "" },
      nodes.length === 0 ? "no node" : `${aliveCount} of ${nodes.length} nodes up`,
    ),
    servers.map(drawServer),
  );
}

/** The same facts as the map's tooltips, for the keyboard and for screen readers. */
function renderTables(servers, links) {
  const createName = (name, severity) => [createHtml("span", { class: `swatch ${severity}` }), name];
  updateContent(
    "servers",
    createRow("th", ["Server", "Region", "Load", "Running", "Queued"]),
    servers.map((server) =>
      createRow("td", [createName(server.name, classifyServer(server)), server.region, describeLoad(server), server.running, server.queued]),
    ),
  );
  updateContent(
    "links",
    createRow("th", ["Link", "Round trip, bandwidth", "Loss"]),
    links.map((link) =>
      createRow("td", [createName(link.regions.join(" ↔ "), classifyLink(link)), listLinkLabels(link).join(", "), `${(100 * link.loss_rate).toFixed(1)}%`]),
    ),
  );
}

export function renderMap(cluster) {
  const links = mergeLinks(cluster.links);
  const regions = [
    ...new Set([
      ...[...cluster.nodes, ...cluster.servers].map((member) => member.region),
      ...links.flatMap((link) => link.regions),
    ]),
  ];
  const positions = new Map(
    regions.map((region, index) => {
      const angle = (2 * Math.PI * index) / regions.length;
      const scale = regions.length > 1 ? 1 : 0;
      const x = CENTER.x + scale * RADIUS.x * Math.sin(angle);
      return [region, { x, y: CENTER.y - scale * RADIUS.y * Math.cos(angle) }];
    }),
  );
  const shapes = links.map((link) => drawLink(link, positions));
  renderTables(cluster.servers, links);
  updateContent(
    "map",
    shapes.map((shape) => shape.line),
    links.length <= MAX_LABELED_LINK_COUNT ? shapes.flatMap((shape) => shape.label) : [],
    regions.map((region) => drawRegion(region, positions.get(region), cluster)),
  );
}
