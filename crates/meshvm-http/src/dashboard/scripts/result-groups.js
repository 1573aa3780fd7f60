// A job's results, grouped by error.

import { createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createLink } from "./route.js";
import { formatTraceback } from "./traceback.js";
import { createLabel, createTable, getStatusClass } from "./widgets.js";

function createGroup({ status, error, job_id, program_count, examples, source }, { jobId, expandedStatus }) {
  const frame = error?.traceback.at(-1);
  const cause = [error?.type, frame && `in ${frame.function}, line ${frame.line}`].filter(Boolean).join(" ");
  const count = createLabel(getStatusClass(status), `${formatCount(program_count)} ${status}`);
  const columns = [
    { heading: "Program", className: "text", createCell: ({ id }) => createLink({ job: jobId, program: id }, id) },
    { heading: error ? "Message" : "Value", className: "text code", createCell: ({ preview }) => preview },
  ];
  const omittedCount = program_count - examples.length;
  const key = JSON.stringify([jobId, expandedStatus, status, job_id, error?.type, error?.traceback]);
  return createElement(
    "details",
    { key, open: expandedStatus == null || expandedStatus === status },
    createElement("summary", {}, count, cause && `: ${cause}`),
    error && job_id !== jobId && createElement("p", {}, "From the retry ", createLink({ job: job_id }, job_id)),
    error && createElement("pre", {}, formatTraceback(error, source)),
    createElement(
      "div",
      { class: "scroll" },
      createTable(columns, examples, ({ id }) => id),
    ),
    omittedCount > 0 &&
      createElement("p", { class: "muted" }, `${formatCount(omittedCount)} more: see meshvm job results`),
  );
}

export function createResultGroups({ groups, ungrouped_count }, selection) {
  const note = `${formatQuantity(ungrouped_count, "program")} with other errors: see meshvm job results`;
  return [groups.map((group) => createGroup(group, selection)), ungrouped_count > 0 && createElement("p", {}, note)];
}
