// The parent and the children of the selected program.

import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { createLink } from "./route.js";
import { createLabel, createTable, getStatusClass } from "./widgets.js";

/** Returns each descendant with its `depth`, followed by its own. */
function listDescendants(children = [], depth = 0) {
  return children.flatMap((child) => [{ ...child, depth }, ...listDescendants(child.children, depth + 1)]);
}

export function renderTree(job, { parent_id, children = [], stops = [] }) {
  const createProgramLink = (program) => createLink({ job, program }, program);
  const createName = ({ id, depth }) =>
    createElement("span", { style: `padding-left: ${1.5 * depth}em` }, createProgramLink(id));
  const createStatus = ({ status, error_type }) =>
    createLabel(status ? getStatusClass(status) : "warning", [status ?? "not finished", error_type].filter(Boolean).join(": "));
  const createCount = (field) => (child) => (child.status ? formatCount(child[field]) : "–");
  const columns = [
    { heading: "Child", className: "text", createCell: createName },
    { heading: "Status", className: "text", createCell: createStatus },
    { heading: "Gas", className: "number", createCell: createCount("gas_used") },
    { heading: "Hops", className: "number", createCell: createCount("hop_count") },
    { heading: "Writes", className: "number", createCell: createCount("write_count") },
  ];
  const omittedCount = stops.reduce((count, stop) => count + (stop.fork?.child_count ?? 0), 0) - children.length;
  renderChildren(
    getElement("trace-tree"),
    parent_id != null && createElement("p", {}, "A child of ", createProgramLink(parent_id)),
    createTable(columns, listDescendants(children), ({ id }) => id),
    omittedCount > 0 && createElement("p", { class: "muted" }, `${formatCount(omittedCount)} more; enter the id of any child above.`),
  );
}
