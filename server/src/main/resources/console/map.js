// The map of regions, the links between them and the load of their source servers.

import { createSvg, formatCount, replaceContent } from "./dom.js";

const CENTER = { x: 320, y: 212 };
const RADIUS = { x: 255, y: 165 };
const REGION_WIDTH = 116;
const SERVERS_PER_ROW = 8;
const SERVER_PITCH = 13;
const MAX_LABELED_LINK_COUNT = 15;
const RTT_NOISE_MS = 5;

/** By region pair, the best round trip and bandwidth seen so far. */
const bestLinks = new Map();

function classifySlowdown(slowdown) {
  if (slowdown >= 3) {
    return "bad";
  }
  return slowdown >= 1.5 ? "warning" : "good";
}

/** Merges the two directions of each link into their worse values. */
function mergeLinks(links) {
  const linksByPair = new Map();
  for (const link of links.filter((link) => link.from_region !== link.to_region)) {
    const regions = [link.from_region, link.to_region].sort();
    const key = JSON.stringify(regions);
    const other = linksByPair.get(key) ?? link;
    linksByPair.set(key, {
      key,
      regions,
      rtt_ms: Math.max(link.rtt_ms, other.rtt_ms),
      mbit_s: Math.min(link.mbit_s, other.mbit_s),
    });
  }
  return [...linksByPair.values()];
}

/** Compares a link with its own best values, and with the median bandwidth of all links. */
function classifyLink(link, medianBandwidth) {
  if (link.mbit_s === 0) {
    return "down";
  }
  const previous = bestLinks.get(link.key) ?? link;
  const best = {
    rtt_ms: Math.min(previous.rtt_ms, link.rtt_ms),
    mbit_s: Math.max(previous.mbit_s, link.mbit_s),
  };
  bestLinks.set(link.key, best);
  const bandwidthRatio = Math.max(best.mbit_s, medianBandwidth) / link.mbit_s;
  return classifySlowdown(Math.max(bandwidthRatio, link.rtt_ms / (best.rtt_ms + RTT_NOISE_MS)));
}

function drawLink(link, positions, medianBandwidth) {
  const [from, to] = link.regions.map((region) => positions.get(region));
  const labels =
    link.mbit_s === 0
      ? ["down"]
      : [`${formatCount(link.rtt_ms)} ms`, `${link.mbit_s.toFixed(link.mbit_s < 10 ? 1 : 0)} Mbit/s`];
  const line = { x1: from.x, y1: from.y, x2: to.x, y2: to.y, class: `link ${classifyLink(link, medianBandwidth)}` };
  const [x, y] = [(from.x + to.x) / 2, (from.y + to.y) / 2];
  return {
    line: createSvg("line", line, createSvg("title", {}, `${link.regions.join(" ↔ ")}: ${labels.join(", ")}`)),
    label: [
      createSvg("rect", { x: x - 25, y: y - 12, width: 50, height: 24, fill: "white" }),
      ...labels.map((text, index) => createSvg("text", { x, y: y - 2 + 11 * index, class: "link-label" }, text)),
    ],
  };
}

function drawServer(server, index) {
  const load = server.is_reachable ? `${server.slowdown.toFixed(1)}× slower than idle` : "unreachable";
  return createSvg(
    "rect",
    {
      x: 7 + SERVER_PITCH * (index % SERVERS_PER_ROW),
      y: 38 + SERVER_PITCH * Math.floor(index / SERVERS_PER_ROW),
      width: SERVER_PITCH - 2,
      height: SERVER_PITCH - 2,
      rx: 2,
      class: `mark ${server.is_reachable ? classifySlowdown(server.slowdown) : "down"}`,
    },
    createSvg("title", {}, `${server.name}: ${load}, ${server.running} running, ${server.queued} queued`),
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
  const bandwidths = links.map((link) => link.mbit_s).sort((left, right) => left - right);
  const shapes = links.map((link) => drawLink(link, positions, bandwidths[Math.floor(links.length / 2)]));
  replaceContent(
    "map",
    shapes.map((shape) => shape.line),
    links.length <= MAX_LABELED_LINK_COUNT ? shapes.flatMap((shape) => shape.label) : [],
    regions.map((region) => drawRegion(region, positions.get(region), cluster)),
  );
}
