// The fragment of the URL selects a `job`, and optionally a result `status` or a `program` of it.

import { createElement } from "./dom.js";

export const readRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
export const formatRoute = (route) => `#${new URLSearchParams(route)}`;

export function createLink(route, text, className) {
  const href = formatRoute(route);
  return createElement("a", { key: href, href, class: className }, text.trim() ? text : JSON.stringify(text));
}

/** Calls `handleRoute` now, and after each change. */
export function watchRoute(handleRoute) {
  addEventListener("hashchange", () => handleRoute(readRoute()));
  handleRoute(readRoute());
}
