// The status and the results of the selected job.

import { fetchJson, fetchResponse, getJobPath } from "./api.js";
import { fetchCombinedValue } from "./combined-value.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";
import { createLockWait, createStatusLinks, formatProgress } from "./job-counts.js";
import { Poller } from "./poller.js";
import { createResultGroups } from "./result-groups.js";
import { createLink, watchRoute } from "./route.js";
import { createRunningPrograms } from "./running-programs.js";
import { fetchSource } from "./traceback.js";
import { createLabel, renderMessage } from "./widgets.js";

/** Grouping reads every result, and locating programs asks every shard. A pause of this many durations follows each. */
const BACKOFF_FACTOR = 10;
const computeNextTime = (startTime) => performance.now() + BACKOFF_FACTOR * (performance.now() - startTime);
const hasUnfinishedPrograms = (job) => job.queued_count + job.running_count > 0;

/** The `jobId` and `expandedStatus` of the route, and what has been fetched for that job. */
let selection = {};

/** Changes when a retry or the deletion of the selected job may have replaced a result. */
export const getResultRevision = () => selection.resultRevision;

function renderStatus(job) {
  const fields = {
    Phase: job.is_paused ? [`${job.phase}, `, createLabel("warning", "paused")] : job.phase,
    Priority: job.priority,
    History: job.history,
    Undo:
      job.undo &&
      `${formatQuantity(job.undo.reverted_count, "record")} reverted, ` +
        formatQuantity(job.undo.conflict_count, "conflict"),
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
}

/** The download would wait for unfinished programs, and for a client that is launching. */
async function canDownload(job, signal) {
  if (job.finished_count === 0 || hasUnfinishedPrograms(job)) return false;
  if (job.is_launch_complete || job.phase !== "open") return true;
  // Only the list tells whether a client is launching.
  const { jobs } = await fetchJson(`/v1/jobs?${new URLSearchParams({ prefix: job.id })}`, signal);
  return jobs.some(({ id, outcome }) => id === job.id && outcome !== "running");
}

function renderResults() {
  const { results } = selection;
  const content = results ? createResultGroups(results, selection) : createLabel("muted", "Reading the results…");
  renderChildren(getElement("job-results"), content);
  if (selection.needsScroll) getElement("job").scrollIntoView({ block: "nearest" });
  selection.needsScroll &&= !results;
}

/** Gives each group with an error the `source` of the job or the retry that has run its programs. */
async function addSources(groups, signal) {
  const { sources } = selection;
  for (const group of groups.filter((group) => group.error)) {
    if (!sources.get(group.job_id)) sources.set(group.job_id, await fetchSource(group.job_id, signal));
    group.source = sources.get(group.job_id);
  }
  signal.throwIfAborted();
}

function renderResultsAge(isOutdated) {
  getElement("results-note").hidden = !isOutdated;
  const note = isOutdated && `These groups are those of ${formatTime(selection.groupingTime)}, and lack later results.`;
  renderMessage("results-note", "warning", note);
}

async function refreshResults(job, signal) {
  const version = JSON.stringify([job.status_counts, job.unknown_count, job.last_result_at_ms, job.retries, job.phase]);
  if (job.retries.length) selection.resultRevision = version;
  if (version === selection.version) return;
  renderResultsAge(selection.results != null);
  // The end of the job skips the pause. A job with calls ends again and again, so no two pauses in a row are skipped.
  const isEarly = performance.now() < selection.nextGroupingTime;
  if (isEarly && (selection.wasEarly || hasUnfinishedPrograms(job) || !job.is_launch_complete)) return;
  const [startTime, groupingTime] = [performance.now(), Date.now()];
  const results = await fetchJson(`${getJobPath(job.id)}/result-groups`, signal);
  await addSources(results.groups, signal);
  const nextGroupingTime = computeNextTime(startTime);
  Object.assign(selection, { version, results, groupingTime, nextGroupingTime, wasEarly: isEarly });
  renderResults();
  renderResultsAge(false);
}

async function refreshCombinedValue(job, signal) {
  const isComplete = job.combines && job.is_launch_complete && job.status_counts.completed === job.launched_count;
  const programCount = isComplete ? job.launched_count : null;
  if (programCount === selection.combinedCount) return;
  renderChildren(getElement("job-combined"), isComplete && (await fetchCombinedValue(job, signal)));
  selection.combinedCount = programCount;
}

async function refreshRunningPrograms(job, signal) {
  if (job.running_count === 0) return renderChildren(getElement("job-running"));
  if (performance.now() < selection.nextLocatingTime) return;
  const startTime = performance.now();
  const { programs } = await fetchJson(`${getJobPath(job.id)}/running-programs`, signal);
  selection.nextLocatingTime = computeNextTime(startTime);
  renderChildren(getElement("job-running"), createRunningPrograms(programs, job.id));
}

async function refreshJob(signal) {
  if (selection.jobId == null) return true;
  const job = await fetchJson(getJobPath(selection.jobId), signal);
  renderStatus(job);
  renderStaleness(null);
  await refreshCombinedValue(job, signal);
  await refreshResults(job, signal);
  await refreshRunningPrograms(job, signal);
  getElement("download").hidden = !(await canDownload(job, signal));
  renderStaleness(null);
  return false;
}

function clearStatus() {
  getElement("download").hidden = true;
  for (const id of ["job-status", "job-combined", "job-running"]) renderChildren(getElement(id));
  renderResultsAge(false);
}

function renderStaleness(reason, error) {
  if (error?.code === "job_deleted") {
    Object.assign(selection, { resultRevision: error.code, results: { groups: [] } });
    clearStatus();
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
    const response = await fetchResponse(`${getJobPath(jobId)}/results`);
    const href = URL.createObjectURL(await response.blob());
    Object.assign(document.createElement("a"), { href, download: `${jobId}.jsonl` }).click();
    URL.revokeObjectURL(href);
    if (response.headers.get("meshvm-launch-complete") === "false") {
      renderMessage("download-note", "warning", `Launching ${jobId} was interrupted, so the file lacks some results`);
    }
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
      renderChildren(getElement("job-id"), jobId);
      renderMessage("download-note", "", "");
      clearStatus();
      renderStaleness(null);
      poller.restart();
    }
    if (program == null) selection.expandedStatus = status;
    selection.needsScroll = program == null;
    renderResults();
  });
}
