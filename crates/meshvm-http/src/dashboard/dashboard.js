// Polls the HTTP API and renders it. Text from the cluster only ever becomes a text node or a title.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const CHART_DURATION_MS = 120_000;
// The status of a job costs one request per shard.
const JOB_COUNT_MAX = 10;

const getElement = (id) => document.getElementById(id);
const sum = (items, measure) => items.reduce((total, item) => total + (measure(item) ?? 0), 0);
const formatCount = (count) => (count == null ? "–" : Math.round(count).toLocaleString("en-US"));

function formatBytes(bytes) {
  const exponent = Math.min(3, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB"][exponent]}`;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createLabel = (className, text) => createElement("span", { className, title: text }, text);

/** `segments` are pairs of a class name and a fraction of the width. */
function createBar(...segments) {
  const spans = segments.map(([className, fraction]) => {
    const span = createElement("span", { className });
    span.style.width = `${100 * fraction}%`;
    return span;
  });
  return createElement("div", { className: "bar" }, ...spans);
}

/** A heading that starts with `#` marks a column of numbers. */
function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => {
    const getClass = (index) => (headings[index].startsWith("#") ? "number" : "");
    return createElement("tr", {}, ...cells.map((cell, i) => createElement(tag, { className: getClass(i) }, cell)));
  };
  const header = rows.length ? [createRow("th", headings.map((heading) => heading.replace(/^#/, "")))] : [];
  getElement(id).replaceChildren(...header, ...rows.map((row) => createRow("td", row)));
}

function renderMessage(id, className, text) {
  Object.assign(getElement(id), { className, textContent: text });
}

async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  getElement("token-form").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(response.status === 401 ? "the token is missing or wrong" : body.error.message);
  return body;
}

const lastSamples = new Map();

/** Returns the growth per second of the counter `name`; null at its first sample and after a restart. */
function measureRate(name, count) {
  const [last, time] = [lastSamples.get(name), performance.now()];
  lastSamples.set(name, { count, time });
  return last && count >= last.count ? (1000 * (count - last.count)) / Math.max(time - last.time, 1) : null;
}

let chartPoints = [];

function renderChart(rate) {
  const now = performance.now();
  chartPoints = [...chartPoints.filter((point) => now - point.time <= CHART_DURATION_MS), { time: now, rate }];
  const peak = Math.max(...chartPoints.map((point) => point.rate));
  const duration = Math.max(now - chartPoints[0].time, 1);
  const formatPoint = ({ time, rate }) => `${600 - (600 * (now - time)) / duration},${99 - (95 * rate) / (peak || 1)}`;
  const points = chartPoints.map(formatPoint).join(" ");
  getElement("chart-line").setAttribute("points", points);
  getElement("chart-area").setAttribute("points", `0,100 ${points} 600,100`);
  const scale = `stops per second in the last ${formatCount(duration / 1000)} s, peak ${formatCount(peak)}`;
  getElement("chart-scale").textContent = scale;
}

/** Returns one item per shard, from the replica that leads it in the highest epoch. Shard 0 has the job catalog. */
function collectShards(nodes, dataShardCount) {
  const shards = Array.from({ length: dataShardCount + 1 }, (_, shard) => ({ shard, epoch: -1, rate: 0 }));
  for (const node of nodes) {
    for (const replica of node.status.replicas) {
      const rate = measureRate(`shard ${replica.shard} ${node.id}`, replica.stop_count) ?? 0;
      if (replica.role === "leader" && replica.epoch > shards[replica.shard].epoch) {
        shards[replica.shard] = { ...replica, leader: node.id, rate };
      }
    }
  }
  return shards;
}

function renderShards(shards) {
  const peak = Math.max(...shards.map((shard) => shard.rate));
  const cells = shards.map(({ shard, leader, epoch, rate, outbox_length }) => {
    const load = rate / (peak || 1);
    const details = `${formatCount(rate)} stops per second, ${outbox_length} unacknowledged, node ${leader}, epoch ${epoch}`;
    const title = `Shard ${shard}: ${leader ? details : "no leader"}`;
    const cell = createElement("li", { title, className: !leader ? "is-leaderless" : load > 0.6 ? "is-hot" : "" }, shard);
    cell.style.setProperty("--load", `${100 * load}%`);
    return cell;
  });
  getElement("shards").replaceChildren(...cells);
  getElement("shard-scale").textContent = `the busiest commits ${formatCount(peak)} stops per second`;
}

const countFenced = ({ counters }) => sum(Object.keys(counters), (name) => name.startsWith("fenced_") && counters[name]);

function findProblem({ status }) {
  const replica = status?.replicas.find((replica) => replica.problem || replica.role === "recovering");
  return !status ? "unreachable" : replica && `shard ${replica.shard}: ${replica.problem ?? replica.role}`;
}

function describeNode(node) {
  const [{ id, address, status, stopRate }, problem] = [node, findProblem(node)];
  if (!status) return [id, address, Object.assign(createLabel("bad", problem), { title: node.error }), ..."––––"];
  const state = problem ? createLabel("warning", problem) : createLabel("good", "serving");
  const { led_shards, ghost_bytes } = status.gauges;
  return [id, address, state, led_shards, formatCount(stopRate), formatBytes(ghost_bytes), formatCount(countFenced(status))];
}

async function refreshCluster() {
  const { nodes, data_shard_count } = await fetchJson("/v1/nodes");
  const answering = nodes.filter((node) => node.status);
  for (const node of answering) {
    node.stopRate = measureRate(`stops ${node.id}`, node.status.counters.stops_committed);
    node.resultRate = measureRate(`results ${node.id}`, node.status.counters.results_committed);
  }
  const shards = collectShards(answering, data_shard_count);
  const ledCount = shards.filter((shard) => shard.leader).length;
  const [className, state] =
    ledCount < shards.length ? ["bad", "Stalled"] : nodes.some(findProblem) ? ["warning", "Degraded"] : ["good", "Healthy"];
  const counts = `${answering.length} of ${nodes.length} nodes answer, ${ledCount} of ${shards.length} shards have a leader`;
  renderMessage("health", className, `${state}: ${counts}`);
  document.body.className = "";

  const stopRate = sum(answering, (node) => node.stopRate);
  const totals = {
    "Programs per second": formatCount(sum(answering, (node) => node.resultRate)),
    "Stops per second": formatCount(stopRate),
    "Open transfers": formatCount(sum(shards, (shard) => shard.outbox_length)),
    "Ghost bytes": formatBytes(sum(answering, (node) => node.status.gauges.ghost_bytes)),
    "Revived transfers": formatCount(sum(answering, (node) => node.status.counters.transfers_revived)),
    "Fenced messages": formatCount(sum(answering, (node) => countFenced(node.status))),
  };
  const createTotal = ([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  getElement("totals").replaceChildren(...Object.entries(totals).map(createTotal));
  if (answering.some((node) => node.stopRate != null)) renderChart(stopRate);
  renderShards(shards);
  renderTable("nodes", ["#Node", "Address", "State", "#Leads", "#Stops/s", "#Ghosts", "#Fenced"], nodes.map(describeNode));
}

let finishedJobs = new Map();

async function fetchJobStatus({ id, phase, program_count }) {
  const known = finishedJobs.get(id);
  if (known?.phase === phase && known.launched_count === program_count) return known;
  const status = await fetchJson(`/v1/jobs/${encodeURIComponent(id)}`);
  return { ...status, rate: measureRate(`job ${id}`, status.finished_count) };
}

const isFinished = (job) => job.is_launch_complete && job.finished_count === job.launched_count;

function describeJob(job) {
  const [completedCount, total] = [job.status_counts.completed ?? 0, job.launched_count || 1];
  const failedCount = job.finished_count - completedCount;
  const link = createElement("a", { href: `#${new URLSearchParams({ job: job.id })}`, title: job.id }, job.id);
  const bar = createBar(["good", completedCount / total], ["bad", failedCount / total], ["active", job.running_count / total]);
  bar.title = `${job.running_count} running, ${job.queued_count} queued`;
  const state = job.phase !== "open" ? job.phase : isFinished(job) ? "done" : job.is_launch_complete ? "running" : "partly launched";
  const finished = `${formatCount(job.finished_count)} / ${formatCount(job.launched_count)}`;
  const failed = createLabel(failedCount ? "bad" : "", formatCount(failedCount));
  return [link, state, bar, finished, failed, formatCount(isFinished(job) ? null : job.rate)];
}

async function refreshJobs() {
  const { jobs, next_before } = await fetchJson(`/v1/jobs?limit=${JOB_COUNT_MAX}`);
  const responses = await Promise.allSettled(jobs.reverse().map(fetchJobStatus));
  const statuses = responses.flatMap((response) => response.value ?? []);
  finishedJobs = new Map(statuses.filter(isFinished).map((job) => [job.id, job]));
  renderTable("jobs", ["Job", "State", "Progress", "#Finished", "#Failed", "#Per second"], statuses.map(describeJob));
  const failure = responses.find((response) => response.reason);
  if (failure) throw failure.reason;
  const note = next_before ? `the latest ${JOB_COUNT_MAX}` : "";
  renderMessage("jobs-note", "", jobs.length ? note : "none yet; start one with meshvm run");
}

function renderTrace({ stops, status, error, position, finished_at_us }) {
  const startUs = stops[0]?.time_us;
  const durationUs = Math.max((finished_at_us ?? stops.at(-1)?.time_us) - startUs, 1);
  const rows = stops.map((stop, index) => {
    const previous = stops[index - 1] ?? { index: -1, time_us: startUs };
    const omittedCount = stop.index - previous.index - 1;
    const revival = stop.revived_in_epoch && `revived in epoch ${stop.revived_in_epoch}`;
    const note = [omittedCount && `after ${omittedCount} unrecorded stops`, revival].filter(Boolean).join("; ");
    const bar = createBar(
      ["spacer", (previous.time_us - startUs) / durationUs],
      ["active", Math.max(stop.time_us - previous.time_us, 0) / durationUs],
    );
    const counts = [stop.shard, stop.epoch, stop.node, formatCount(stop.gas_used), formatCount(stop.write_count)];
    const time = ((stop.time_us - startUs) / 1000).toFixed(1);
    return [stop.index, createLabel("", stop.partition ?? "(launch)"), ...counts, time, bar, createLabel("warning", note)];
  });
  renderTable("trace", ["#Stop", "Partition", "#Shard", "#Epoch", "#Node", "#Gas", "#Writes", "#Time, ms", "", ""], rows);
  if (position) {
    const partition = position.partition == null ? "" : `partition ${position.partition} on `;
    renderMessage("trace-summary", "warning", `Not finished, at ${partition}shard ${position.shard}: ${position.description}`);
  } else {
    const cause = error ? `: ${error.type}: ${error.message}` : "";
    const text = `${status} after ${(durationUs / 1000).toFixed(1)} ms${cause}`;
    renderMessage("trace-summary", status === "completed" ? "good" : "bad", text);
  }
}

/** The fragment of the URL whose trace will not change any more. */
let finishedTraceHash;

async function refreshTrace() {
  const { hash } = location;
  const query = new URLSearchParams(hash.slice(1));
  if (!query.has("job") || !query.has("program") || hash === finishedTraceHash) return;
  const parameters = new URLSearchParams({ program: query.get("program") });
  const trace = await fetchJson(`/v1/jobs/${encodeURIComponent(query.get("job"))}/trace?${parameters}`);
  if (hash !== location.hash) return;
  renderTrace(trace);
  if (trace.status) finishedTraceHash = hash;
}

function selectTrace() {
  const [query, { job, program }] = [new URLSearchParams(location.hash.slice(1)), getElement("trace-form").elements];
  [job.value, program.value, finishedTraceHash] = [query.get("job"), query.get("program"), null];
  renderTable("trace", [], []);
  if (!query.has("job")) return;
  renderMessage("trace-summary", "", query.has("program") ? "Searching…" : "Enter a program id.");
  if (!query.has("program")) program.focus();
}

async function pollForever(refresh, messageId) {
  for (;;) {
    try {
      if (!document.hidden) await refresh();
    } catch (error) {
      renderMessage(messageId, "bad", `Not updated: ${error.message}`);
      if (refresh === refreshCluster) document.body.className = "is-stale";
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.elements.token.value.trim());
});
getElement("trace-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams(new FormData(event.target));
});
addEventListener("hashchange", selectTrace);
selectTrace();
pollForever(refreshCluster, "health");
pollForever(refreshJobs, "jobs-note");
pollForever(refreshTrace, "trace-summary");
