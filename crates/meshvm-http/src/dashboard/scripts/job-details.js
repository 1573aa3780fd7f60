// The status and the results of the selected job.

import { fetchJson, fetchResponse, getJobPath } from "./api.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";
import { createLockWait, createStatusLinks, formatProgress } from "./job-counts.js";
import { Poller } from "./poller.js";
import { createResultGroups } from "./result-groups.js";
import { createLink, watchRoute } from "./route.js";
import { createLabel, renderMessage } from "./widgets.js";

/** Grouping reads every result, so it is followed by a pause of this many times its duration. */
const GROUPING_BACKOFF_FACTOR = 10;

/** The `jobId` and `expandedStatus` of the route, and what has been fetched for that job. */
let selection = {};

/** Changes when a retry or the deletion of the selected job may have replaced a result. */
export const getResultRevision = () => selection.resultRevision;

function renderStatus(job) {
  const fields = {
    Phase: job.phase,
    History: job.history,
    Created: formatTime(job.created_at_ms),
    Launched: formatCount(job.launched_count) + (job.is_launch_complete ? "" : " (launching is not complete)"),
    Queued: formatCount(job.queued_count),
    Running: formatCount(job.running_count),
    Finished: formatProgress(job),
    "Repeated attempts": job.retry_count > 0 && formatCount(job.retry_count),
    "Retried as":
      job.retries.length > 0 && job.retries.map((id, index) => [index > 0 && ", ", createLink({ job: id }, id)]),
    Results: job.finished_count + job.unknown_count > 0 && createStatusLinks(job),
  };
  const createField = ([key, value]) =>
    value && createElement("div", { key }, createElement("dt", {}, key), createElement("dd", {}, value));
  const unknownPrograms = formatQuantity(job.unknown_count, "program");
  const abandonment = `${unknownPrograms} abandoned by meshvm cluster recover or meshvm restore`;
  renderChildren(
    getElement("job-status"),
    createElement("dl", {}, Object.entries(fields).map(createField)),
    job.unknown_count > 0 && createElement("p", { class: "warning" }, abandonment),
    job.lock_waits.map(createLockWait),
  );
  // The download would wait for unfinished programs.
  const isUnfinished = job.queued_count + job.running_count > 0 || (!job.is_launch_complete && job.phase === "open");
  getElement("download").hidden = job.finished_count === 0 || isUnfinished;
}

function renderResults() {
  const { results } = selection;
  const content = results ? createResultGroups(results, selection) : createLabel("muted", "Reading the results…");
  renderChildren(getElement("job-results"), content);
  if (selection.needsScroll) getElement("job").scrollIntoView({ block: "nearest" });
  selection.needsScroll &&= !results;
}

/** A job of release 0.1.0 has no source. */
async function fetchSource(jobId, signal) {
  const { sources } = selection;
  if (!sources.get(jobId)) sources.set(jobId, await fetchJson(`${getJobPath(jobId)}/source`, signal).catch(() => null));
  return sources.get(jobId);
}

/** Gives each group with an error the `source` of the last retry that has this error, or else that of the job. */
async function addSources(groups, job, signal) {
  const formatOrigin = ({ error }) => JSON.stringify([error?.type, error?.traceback]);
  const unmatched = Map.groupBy(
    groups.filter((group) => group.error),
    formatOrigin,
  );
  for (const jobId of [...job.retries.toReversed(), job.id]) {
    if (unmatched.size === 0) break;
    const results = jobId === job.id ? { groups } : await fetchJson(`${getJobPath(jobId)}/result-groups`, signal);
    const source = await fetchSource(jobId, signal);
    for (const origin of results.groups.map(formatOrigin)) {
      for (const group of unmatched.get(origin) ?? []) group.source = source;
      unmatched.delete(origin);
    }
  }
  signal.throwIfAborted();
}

async function refreshJob(signal) {
  if (selection.jobId == null) return true;
  const path = getJobPath(selection.jobId);
  const job = await fetchJson(path, signal);
  renderStatus(job);
  renderStaleness(null);
  const version = JSON.stringify([job.status_counts, job.last_result_at_ms, job.retries, job.phase]);
  if (job.retries.length) selection.resultRevision = version;
  if (version === selection.version || performance.now() < selection.nextGroupingTime) return false;
  const startTime = performance.now();
  const results = await fetchJson(`${path}/result-groups`, signal);
  await addSources(results.groups, job, signal);
  const nextGroupingTime = performance.now() + GROUPING_BACKOFF_FACTOR * (performance.now() - startTime);
  Object.assign(selection, { version, results, nextGroupingTime });
  renderResults();
  renderStaleness(null);
  return false;
}

function renderStaleness(reason, error) {
  if (error?.code === "job_deleted") {
    Object.assign(selection, { resultRevision: error.code, results: { groups: [] } });
    getElement("download").hidden = true;
    renderChildren(getElement("job-status"));
    renderResults();
  }
  getElement("job-status").classList.toggle("muted", reason != null);
  renderMessage("job-note", "bad", reason && `Not updated: ${reason}`);
}

/** A link could not send the token. */
async function downloadResults({ target: button }) {
  const { jobId } = selection;
  button.disabled = true;
  renderMessage("download-note", "", "");
  try {
    const href = URL.createObjectURL(await (await fetchResponse(`${getJobPath(jobId)}/results`)).blob());
    Object.assign(document.createElement("a"), { href, download: `${jobId}.jsonl` }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    renderMessage("download-note", "bad", `The download of ${jobId} failed: ${error.message}`);
  }
  button.disabled = false;
}

export function startJobDetails() {
  const poller = new Poller({ refresh: refreshJob, markStale: renderStaleness, isAdaptive: true });
  getElement("download").addEventListener("click", downloadResults);
  watchRoute(({ job: jobId, status, program }) => {
    if (jobId !== selection.jobId) {
      selection = { jobId, nextGroupingTime: 0, sources: new Map() };
      getElement("job").hidden = jobId == null;
      getElement("download").hidden = true;
      renderChildren(getElement("job-id"), jobId);
      renderChildren(getElement("job-status"));
      renderStaleness(null);
      poller.restart();
    }
    if (program == null) selection.expandedStatus = status;
    selection.needsScroll = program == null;
    renderResults();
  });
}
