// The table of nodes. Those with a problem are first in every order.

import { createElement, getElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { createLabel, createTable } from "./widgets.js";

let nodes = [];
let sortField = "id";

function createNumberColumn(name, field, formatValue = formatCount) {
  const heading = createElement("button", { value: field, "aria-pressed": String(field === sortField) }, name);
  return { heading, className: "number", createCell: (node) => formatValue(node[field]) };
}

function createState({ metrics, problem }) {
  if (!metrics) return createElement("span", { class: "bad", title: problem }, "unreachable");
  return problem ? createLabel("warning", problem) : createLabel("good", "serving");
}

function compareNodes(first, second) {
  const difference = (second[sortField] ?? 0) - (first[sortField] ?? 0);
  return Boolean(second.problem) - Boolean(first.problem) || (sortField === "id" ? -difference : difference);
}

export function renderNodes(currentNodes) {
  nodes = currentNodes;
  const columns = [
    createNumberColumn("Node", "id", String),
    { heading: "Address", className: "text", createCell: (node) => node.address },
    { heading: "State", className: "text", createCell: createState },
    createNumberColumn("Leads", "ledShardCount"),
    createNumberColumn("Stops/s", "stopRate"),
    createNumberColumn("Ghosts", "ghost_bytes", formatBytes),
    createNumberColumn("Fenced", "fenced_count"),
  ];
  const filter = getElement("node-filter").value.trim().toLowerCase();
  const matches = nodes.filter(({ id, address }) => String(id) === filter || address.toLowerCase().includes(filter));
  renderChildren(
    getElement("nodes"),
    createTable(columns, matches.sort(compareNodes), (node) => node.id),
  );
}

getElement("node-filter").addEventListener("input", () => renderNodes(nodes));
getElement("nodes").addEventListener("click", ({ target }) => {
  if (!target.matches("button")) return;
  sortField = target.value;
  renderNodes(nodes);
});
