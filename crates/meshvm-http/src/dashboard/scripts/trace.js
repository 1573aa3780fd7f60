// The stops of the selected program.

import { fetchJson, getJobPath } from "./api.js";
import { getElement, renderChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { getResultRevision } from "./job-details.js";
import { Poller } from "./poller.js";
import { formatRoute, readRoute, watchRoute } from "./route.js";
import { renderTree } from "./tree.js";
import { fetchSource, formatTraceback } from "./traceback.js";
import { addSubmitListener, createBar, createTable, getStatusClass, renderMessage } from "./widgets.js";

function createStopTable(stops, startUs, durationUs) {
  const getPrevious = (index) => stops[index - 1] ?? { index: -1, time_us: startUs };
  const createInterval = (stop, index) =>
    createBar(
      ["spacer", (getPrevious(index).time_us - startUs) / durationUs],
      ["active", Math.max(stop.time_us - getPrevious(index).time_us, 0) / durationUs],
    );
  const formatNote = (stop, index) => {
    const omittedCount = stop.index - getPrevious(index).index - 1;
    const revival = stop.revived_in_epoch && `revived in epoch ${stop.revived_in_epoch}`;
    const fork = stop.fork && `map_parallel with ${formatCount(stop.fork.child_count)} items`;
    return [omittedCount && `after ${omittedCount} unrecorded stops`, fork, revival].filter(Boolean).join("; ");
  };
  const columns = [
    { heading: "Stop", className: "number", createCell: (stop) => stop.index },
    { heading: "Partition", className: "text", createCell: (stop) => stop.partition ?? (stop.index ? "(home)" : "(launch)") },
    { heading: "Shard", className: "number", createCell: (stop) => stop.shard ?? "-" },
    { heading: "Epoch", className: "number", createCell: (stop) => stop.epoch },
    { heading: "Node", className: "number", createCell: (stop) => stop.node },
    { heading: "Gas", className: "number", createCell: (stop) => formatCount(stop.gas_used) },
    { heading: "Writes", className: "number", createCell: (stop) => formatCount(stop.write_count) },
    { heading: "Time, ms", className: "number", createCell: (stop) => ((stop.time_us - startUs) / 1000).toFixed(1) },
    { createCell: createInterval },
    { className: "warning", createCell: formatNote },
  ];
  return createTable(columns, stops, () => null);
}

function renderError(error, source) {
  getElement("trace-error").hidden = !error?.traceback.length;
  renderChildren(getElement("trace-error"), error && formatTraceback(error, source));
}

function renderTrace({ stops, status, error, attempt, position, finished_at_us }) {
  const attemptNote = attempt == null ? "" : ` in attempt ${attempt}`;
  const startUs = stops[0]?.time_us;
  const durationUs = Math.max((finished_at_us ?? stops.at(-1)?.time_us) - startUs, 1);
  renderChildren(getElement("trace"), createStopTable(stops, startUs, durationUs));
  if (position) {
    const partition = position.partition == null ? "" : `partition ${position.partition} on `;
    const location = `${partition}shard ${position.shard}`;
    renderMessage("trace-summary", "warning", `Not finished${attemptNote}, at ${location}: ${position.description}`);
  } else {
    const duration = stops.length ? ` after ${(durationUs / 1000).toFixed(1)} ms` : "";
    const cause = error ? `: ${error.type}: ${error.message}` : "";
    renderMessage("trace-summary", getStatusClass(status), `${status}${attemptNote}${duration}${cause}`);
  }
}

let needsScroll = false;
/** The scroll position at which the trace was last revealed; null once the user has scrolled away. */
let revealedScrollY = null;
/** For the trace of a finished program, the `revision` before it was fetched. */
let finalTrace = null;

function revealTrace() {
  getElement("trace-panel").scrollIntoView({ block: "nearest" });
  revealedScrollY = scrollY;
}

/** The panels above the trace may load later than it does. */
function keepTraceInView() {
  if (scrollY < revealedScrollY || getElement("trace-panel").getBoundingClientRect().top < -1) revealedScrollY = null;
  if (revealedScrollY != null) revealTrace();
}

async function refreshTrace(signal) {
  const { job, program } = readRoute();
  if (job == null || program == null) {
    renderMessage("trace-summary", "muted", "Select a program of a job, or enter its id, to see its stops.");
    return true;
  }
  const revision = getResultRevision();
  if (finalTrace && finalTrace.revision === revision) return false;
  finalTrace = null;
  const trace = await fetchJson(`${getJobPath(job)}/trace?${new URLSearchParams({ program })}`, signal);
  const source = trace.error && (await fetchSource(trace.job_id, signal));
  signal.throwIfAborted();
  renderTrace(trace);
  renderTree(job, trace);
  renderError(trace.error, source);
  if (needsScroll) revealTrace();
  needsScroll = false;
  finalTrace = trace.status && { revision };
  return false;
}

function clearTrace() {
  renderChildren(getElement("trace"));
  renderError(null);
  renderTree(null, {});
}

function markStale(reason, error) {
  if (error?.code === "job_deleted") clearTrace();
  finalTrace = null;
  renderMessage("trace-summary", "bad", `Not updated: ${reason}`);
}

export function startTracePanel() {
  const poller = new Poller({ refresh: refreshTrace, markStale, isAdaptive: true });
  new ResizeObserver(keepTraceInView).observe(document.querySelector("main"));
  for (const type of ["pointerdown", "keydown"]) addEventListener(type, () => (revealedScrollY = null));
  addSubmitListener("trace-form", (route) => {
    location.hash = formatRoute(route);
  });
  watchRoute((route) => {
    for (const name of ["job", "program"]) getElement("trace-form").elements[name].value = route[name] ?? "";
    clearTrace();
    renderMessage("trace-summary", "muted", "Searching…");
    [needsScroll, revealedScrollY, finalTrace] = [true, null, null];
    poller.restart();
  });
}
