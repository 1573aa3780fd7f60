// The counts and lock waits of a job, for both the list and the details.

import { createElement } from "./dom.js";
import { formatCount } from "./format.js";
import { createLink } from "./route.js";
import { createBar, getStatusClass } from "./widgets.js";

/** Returns pairs of a status and its count, which is not 0. */
function listStatusCounts({ status_counts, unknown_count }) {
  return Object.entries({ ...status_counts, unknown: unknown_count }).filter(([, count]) => count > 0);
}

export function formatProgress({ finished_count, planned_count, launched_count }) {
  if (finished_count == null) return "–";
  const total = planned_count == null ? `at least ${formatCount(launched_count)}` : formatCount(planned_count);
  return `${formatCount(finished_count)} of ${total}`;
}

/** The bar is empty while the total is unknown. */
export function createProgressBar(job) {
  if (!job.planned_count) return createBar();
  const segments = listStatusCounts(job).map(([status, count]) => [getStatusClass(status), count / job.planned_count]);
  return createBar(...segments, ["active", job.running_count / job.planned_count]);
}

export function createStatusLinks(job) {
  const createStatusLink = ([status, count]) =>
    createLink({ job: job.id, status }, `${formatCount(count)} ${status}`, getStatusClass(status));
  return createElement("div", { class: "counts" }, listStatusCounts(job).map(createStatusLink));
}

export function createLockWait({ waiting_count, is_prefix, key, partition, holder_jobs }) {
  const lock = `${is_prefix ? "prefix" : "key"} ${JSON.stringify(key)} of partition ${JSON.stringify(partition)}`;
  const holders = holder_jobs.map((job, index) => [index ? ", " : "locked by job ", createLink({ job }, job)]);
  const cause = holders.length ? holders : "behind older programs";
  return createElement("p", { class: "warning" }, `${formatCount(waiting_count)} waiting for ${lock}, `, cause);
}
