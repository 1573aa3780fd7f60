// Tracebacks with their lines of code.

import { fetchJson, getJobPath } from "./api.js";

/** Returns null for a job of release 0.1.0, which has no source, and after a failure. */
export const fetchSource = (jobId, signal) => fetchJson(`${getJobPath(jobId)}/source`, signal).catch(() => null);

/** Formats `error` as Python does. Without `source`, the frames lack their lines of code. */
export function formatTraceback({ type, message, traceback }, source) {
  const frames = traceback.flatMap((frame) => {
    const text = frame.file ? source?.modules[frame.file] : source?.source;
    const code = text?.split(/\r\n?|\n/)[frame.line - 1]?.trim();
    const fileName = frame.file ?? source?.file_name ?? "<program>";
    const location = `  File "${fileName}", line ${frame.line}, in ${frame.function}`;
    return code ? [location, `    ${code}`] : [location];
  });
  return [...(frames.length ? ["Traceback (most recent call last):"] : []), ...frames, `${type}: ${message}`].join(
    "\n",
  );
}
