// The throughput chart.

import { getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { renderMessage } from "./widgets.js";

const CHART_DURATION_MS = 120_000;

let samples = [];

export function addChartSample(rate) {
  const now = performance.now();
  samples = [...samples.filter((sample) => now - sample.time <= CHART_DURATION_MS), { time: now, rate }];
  const peakRate = Math.max(...samples.map((sample) => sample.rate));
  const durationMs = Math.max(now - samples[0].time, 1);
  const formatPoint = ({ time, rate }) =>
    `${600 - (600 * (now - time)) / durationMs},${99 - (95 * rate) / (peakRate || 1)}`;
  const points = samples.map(formatPoint).join(" ");
  getElement("chart-line").setAttribute("points", points);
  getElement("chart-area").setAttribute("points", `0,100 ${points} 600,100`);
  const scale = `stops per second in the last ${formatCount(durationMs / 1000)} s, peak ${formatCount(peakRate)}`;
  renderMessage("chart-scale", "", scale);
}
