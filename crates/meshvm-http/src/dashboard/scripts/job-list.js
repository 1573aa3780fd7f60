// One page of the job list, and above it the running jobs that are not on that page.

import { fetchJson, getJobPath } from "./api.js";
import { getElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { createLockWait, createProgressBar, createStatusLinks, formatProgress } from "./job-counts.js";
import { Poller } from "./poller.js";
import { measureRate } from "./rates.js";
import { createLink } from "./route.js";
import { createLabel, createTable, renderMessage } from "./widgets.js";

const PAGE_SIZE = 50;
/** The status of a job costs one request per shard, so a refresh reads only so many. */
const STATUS_REQUEST_COUNT_MAX = 5;
const STATE_CLASSES = {
  running: "active",
  completed: "good",
  failed: "bad",
  cancelled: "muted",
  undone: "muted",
  deleting: "muted",
};

/** Each list has its `jobs`, newest first, and a `staleReason` and any `error` while it cannot be refreshed. */
const page = { jobs: [] };
const running = { jobs: [] };
/** The `before` parameter of each page after the first, up to the current one. */
let pageCursors = [];
/** By the id of a running job: its `rate`, its first `lockWait`, and the `checkTime` of that. */
let activities = new Map();

function createName({ id, priority }) {
  return [createLink({ job: id }, id), priority !== "normal" && createLabel("muted", ` (${priority} priority)`)];
}

function createState({ outcome, unknown_count }) {
  const isAbandoned = unknown_count > 0 && ["failed", "interrupted"].includes(outcome);
  const state = isAbandoned ? "abandoned" : outcome;
  return createLabel(STATE_CLASSES[state] ?? "warning", state);
}

const getActivity = (job) => (job.outcome === "running" && activities.get(job.id)) || {};

function createResults(job) {
  const { lockWait } = getActivity(job);
  return [createStatusLinks(job), lockWait && createLockWait(lockWait)];
}

const formatJobDuration = (job) => (job.finished_at_ms ? formatDuration(job.finished_at_ms - job.created_at_ms) : "–");

const COLUMNS = [
  { heading: "Job", className: "text", createCell: createName },
  { heading: "State", createCell: createState },
  { heading: "Progress", createCell: createProgressBar },
  { heading: "Finished", className: "number", createCell: formatProgress },
  { heading: "Results", className: "text", createCell: createResults },
  { heading: "Per second", className: "number", createCell: (job) => formatCount(getActivity(job).rate) },
  { heading: "Duration", className: "number", createCell: formatJobDuration },
  { heading: "Created", className: "number", createCell: (job) => formatTime(job.created_at_ms) },
];

const listRows = ({ jobs, staleReason, error }) =>
  jobs.map((job) => (staleReason && (error || job.outcome === "running") ? { ...job, outcome: "unavailable" } : job));
const readFilter = () => ({ prefix: getElement("job-prefix").value, outcome: getElement("job-outcome").value });

function renderJobs() {
  const pageIds = new Set(page.jobs.map((job) => job.id));
  const rows = [...listRows(running).filter((job) => !pageIds.has(job.id)), ...listRows(page)];
  renderChildren(
    getElement("jobs"),
    createTable(COLUMNS, rows, (job) => job.id),
  );
  getElement("newer-jobs").disabled = pageCursors.length === 0;
  getElement("older-jobs").disabled = page.nextCursor == null;
  if (page.staleReason) {
    renderMessage("jobs-note", "bad", `Not updated: ${page.staleReason}`);
  } else if (rows.some((job) => job.outcome === "unavailable")) {
    renderMessage("jobs-note", "warning", "unavailable jobs show their last known counts");
  } else if (page.jobs.length) {
    renderMessage("jobs-note", "", `page ${pageCursors.length + 1}, and all running jobs`);
  } else {
    const hasFilter = pageCursors.length > 0 || Object.values(readFilter()).some(Boolean);
    renderMessage("jobs-note", "", hasFilter ? "no job matches" : "none yet; start one with meshvm run");
  }
}

async function fetchJobs(parameters, signal) {
  const query = new URLSearchParams(Object.entries({ limit: PAGE_SIZE, ...parameters }).filter(([, value]) => value));
  const { jobs, next_before } = await fetchJson(`/v1/jobs?${query}`, signal);
  // An unavailable job has no counts, and so keeps its last ones.
  const knownJobs = new Map([...running.jobs, ...page.jobs].map((job) => [job.id, job]));
  return { jobs: jobs.reverse().map((job) => ({ ...knownJobs.get(job.id), ...job })), nextCursor: next_before };
}

async function refreshPage(signal) {
  Object.assign(page, await fetchJobs({ ...readFilter(), before: pageCursors.at(-1) }, signal), { staleReason: null });
  renderJobs();
}

async function refreshRunningJobs(signal) {
  const jobs = [];
  let before;
  do {
    const response = await fetchJobs({ outcome: "running,paused", before }, signal);
    jobs.push(...response.jobs);
    before = response.nextCursor;
  } while (before);
  Object.assign(running, { jobs, staleReason: null });
  const measureActivity = ({ id, finished_count }) => {
    const rate = measureRate(`job ${id}`, finished_count);
    return [id, rate === 0 ? { checkTime: 0, ...activities.get(id), rate } : { rate }];
  };
  activities = new Map(jobs.filter((job) => job.outcome === "running").map(measureActivity));
  renderJobs();
  await refreshLockWaits(signal);
}

/** Reads the status of the jobs without progress, in turns. */
async function refreshLockWaits(signal) {
  const stalled = [...activities].filter(([, activity]) => activity.rate === 0);
  stalled.sort(([, first], [, second]) => first.checkTime - second.checkTime);
  for (const [jobId, activity] of stalled.slice(0, STATUS_REQUEST_COUNT_MAX)) {
    activity.checkTime = performance.now();
    [activity.lockWait] = (await fetchJson(getJobPath(jobId), signal)).lock_waits;
    renderJobs();
  }
}

function startPoller(list, refresh) {
  const markStale = (staleReason, error) => {
    Object.assign(list, { staleReason, error });
    renderJobs();
  };
  const poller = new Poller({ refresh, markStale, isAdaptive: true });
  poller.restart();
  return poller;
}

export function startJobList() {
  const pagePoller = startPoller(page, refreshPage);
  startPoller(running, refreshRunningJobs);
  const selectPage = (cursors) => {
    [pageCursors, page.nextCursor] = [cursors, null];
    getElement("jobs").scrollTop = 0;
    pagePoller.restart();
  };
  getElement("job-filter").addEventListener("input", () => selectPage([]));
  getElement("newer-jobs").addEventListener("click", () => selectPage(pageCursors.slice(0, -1)));
  getElement("older-jobs").addEventListener("click", () => {
    if (page.nextCursor != null) selectPage([...pageCursors, page.nextCursor]);
  });
}
