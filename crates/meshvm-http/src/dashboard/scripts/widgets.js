// Elements that several panels use.

import { createElement, getElement, renderChildren } from "./dom.js";

export const createLabel = (className, text) => createElement("span", { class: className }, text);
export const renderMessage = (id, className, text) => renderChildren(getElement(id), createLabel(className, text));

const STATUS_CLASSES = { completed: "good", cancelled: "muted", unknown: "warning" };
export const getStatusClass = (status) => STATUS_CLASSES[status] ?? "bad";

/** `segments` are pairs of a class name and a fraction of the width. */
export function createBar(...segments) {
  const createSegment = ([className, fraction]) =>
    createElement("span", { class: className, style: `width: ${100 * fraction}%` });
  return createElement("div", { class: "bar" }, segments.map(createSegment));
}

/** Each column has a `heading`, an optional `className`, and `createCell(item, index)`. No items give no table. */
export function createTable(columns, items, getKey) {
  const headings = columns.map(({ heading, className }) => createElement("th", { class: className }, heading));
  const createRow = (item, index) => {
    const createCell = (column) => createElement("td", { class: column.className }, column.createCell(item, index));
    return createElement("tr", { key: getKey(item) }, columns.map(createCell));
  };
  const header = createElement("thead", {}, createElement("tr", {}, headings));
  return items.length > 0 && createElement("table", {}, header, createElement("tbody", {}, items.map(createRow)));
}

export function addSubmitListener(formId, handleFields) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    handleFields(Object.fromEntries(new FormData(event.target)));
  });
}
