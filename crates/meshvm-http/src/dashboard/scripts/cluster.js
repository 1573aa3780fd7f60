// Polls `/v1/overview` for the health, the totals, the hot partitions, the chart, the shards, the feeds and the nodes.

import { fetchJson } from "./api.js";
import { addChartSample } from "./chart.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { renderNodes } from "./nodes.js";
import { Poller } from "./poller.js";
import { measureRate } from "./rates.js";
import { renderShards } from "./shards.js";
import { createBar, createLabel, createTable, renderMessage } from "./widgets.js";

const PARTITION_COLUMNS = [
  { heading: "Partition", className: "text", createCell: (hot) => hot.partition },
  { heading: "Shard", className: "number", createCell: (hot) => hot.shard },
  { heading: "Stops/s", className: "number", createCell: (hot) => formatCount(hot.stops_per_second) },
  { heading: "Share", className: "number", createCell: (hot) => `${(100 * hot.share).toFixed(1)}%` },
  { createCell: (hot) => createBar(["active", hot.share]) },
];
const FEED_COLUMNS = [
  { heading: "Feed", className: "text", createCell: (feed) => feed.name },
  { heading: "Retained", className: "number", createCell: (feed) => formatBytes(feed.retained_bytes) },
  { heading: "Lag", className: "number", createCell: (feed) => formatDuration(feed.lag_ms) },
  { heading: "Retention", className: "number", createCell: (feed) => formatDuration(1000 * feed.retention_seconds) },
];

const sumField = (items, field) => items.reduce((total, item) => total + (item?.[field] ?? 0), 0);
const formatFraction = (items, predicate) =>
  `${formatCount(items.filter(predicate).length)} of ${formatCount(items.length)}`;

function renderHealth(nodes, shards) {
  const nodeCounts = formatFraction(nodes, (node) => node.metrics);
  const counts = `${nodeCounts} nodes answer, ${formatFraction(shards, Boolean)} shards have a leader`;
  if (shards.includes(null)) renderMessage("health", "bad", `Stalled: ${counts}`);
  else if (nodes.some((node) => node.problem)) renderMessage("health", "warning", `Degraded: ${counts}`);
  else renderMessage("health", "good", `Healthy: ${counts}`);
}

function renderTotals(nodes, shards) {
  const totals = {
    "Programs per second": formatCount(sumField(nodes, "resultRate")),
    "Stops per second": formatCount(sumField(nodes, "stopRate")),
    "Open transfers": formatCount(sumField(shards, "outbox_length")),
    "Ghost bytes": formatBytes(sumField(nodes, "ghost_bytes")),
    "Revived transfers": formatCount(sumField(nodes, "revived_count")),
    "Fenced messages": formatCount(sumField(nodes, "fenced_count")),
  };
  const createTotal = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  renderChildren(getElement("totals"), Object.entries(totals).map(createTotal));
}

async function refreshCluster(signal) {
  const overview = await fetchJson("/v1/overview", signal);
  const sampleTimes = new Map(overview.nodes.map((node) => [node.id, node.metrics?.sampled_at_ms]));
  const measureShardRate = ({ stop_count, epoch, leader }, index) =>
    measureRate(`shard ${index}`, stop_count, epoch, sampleTimes.get(leader));
  const measureNodeRate = ({ id, metrics }, counter) =>
    metrics && measureRate(`${counter} ${id}`, metrics[counter], null, sampleTimes.get(id));
  const shards = overview.shards.map((shard, index) => shard && { ...shard, rate: measureShardRate(shard, index) });
  const shardsByLeader = Map.groupBy(shards, (shard) => shard?.leader);
  const nodes = overview.nodes.map((node) => ({
    ...node,
    ...node.metrics,
    ledShardCount: node.metrics && (shardsByLeader.get(node.id)?.length ?? 0),
    stopRate: measureNodeRate(node, "stop_count"),
    resultRate: measureNodeRate(node, "result_count"),
  }));
  document.body.classList.remove("is-stale");
  renderHealth(nodes, shards);
  renderTotals(nodes, shards);
  if (nodes.some((node) => node.stopRate != null)) addChartSample(sumField(nodes, "stopRate"));
  const partitions = createTable(PARTITION_COLUMNS, overview.hot_partitions, (hot) => hot.partition);
  renderChildren(getElement("partitions"), partitions || createLabel("muted", "No recent stops."));
  renderShards(shards);
  getElement("feed-panel").hidden = overview.feeds.length === 0;
  renderChildren(getElement("feeds"), createTable(FEED_COLUMNS, overview.feeds, (feed) => feed.name) || []);
  renderNodes(nodes);
}

function markStale(reason) {
  document.body.classList.add("is-stale");
  renderMessage("health", "bad", `Not updated: ${reason}`);
}

export function startClusterPanels() {
  // The overview waits 2 s for a paused node, which says nothing about the serving one.
  new Poller({ refresh: refreshCluster, markStale, probePath: "/healthz" }).restart();
}
