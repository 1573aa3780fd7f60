// The oldest running programs of a job, and what each waits for.

import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { createLink } from "./route.js";
import { createTable } from "./widgets.js";

export function createRunningPrograms(programs, jobId) {
  const formatElapsed = ({ elapsed_us }) => (elapsed_us ? formatDuration(elapsed_us / 1000) : "–");
  const columns = [
    { heading: "Program", className: "text", createCell: ({ id }) => createLink({ job: jobId, program: id }, id) },
    { heading: "Elapsed", className: "number", createCell: formatElapsed },
    { heading: "Hops", className: "number", createCell: ({ hop_count }) => formatCount(hop_count) },
    { heading: "Partition", className: "text", createCell: ({ position }) => position.partition ?? "(home)" },
    { heading: "State", className: "text", createCell: ({ position }) => position.description },
  ];
  const table = createTable(columns, programs, ({ id }) => id);
  const title = createElement("p", { class: "muted" }, `The oldest running programs at ${formatTime(Date.now())}`);
  return table && [title, createElement("div", { class: "scroll" }, table)];
}
