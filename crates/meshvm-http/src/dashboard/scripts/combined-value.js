// The one value of a job with --combine.

import { fetchResponse, getJobPath } from "./api.js";
import { createElement } from "./dom.js";
import { formatQuantity } from "./format.js";

const PREVIEW_LENGTH_MAX = 10000;
/** Takes the value's text from its line, because parsing would round large integers. */
const COMBINED_LINE = /^\{"combined":(.*),"program_count":(\d+)\}$/s;

/** Returns the elements that show the combined value of `job`, whose programs have all completed. */
export async function fetchCombinedValue(job, signal) {
  const output = await (await fetchResponse(`${getJobPath(job.id)}/results`, signal)).text();
  signal.throwIfAborted();
  const line = output.trimEnd().split("\n").at(-1);
  const [, value, programCount] = line.match(COMBINED_LINE) ?? [];
  if (value == null) {
    const error = line && JSON.parse(line).combine_error;
    return error && createElement("p", { class: "bad" }, `No combined value: ${error.type}: ${error.message}`);
  }
  const preview = value.length > PREVIEW_LENGTH_MAX ? `${value.slice(0, PREVIEW_LENGTH_MAX)}…` : value;
  const title = `Combined value of ${formatQuantity(Number(programCount), "program")}`;
  return [createElement("p", {}, title), createElement("pre", {}, preview)];
}
