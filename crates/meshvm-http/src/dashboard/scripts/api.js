// Requests to the HTTP API. All are GET requests, so a reader's token is sufficient.

import { getElement } from "./dom.js";

/** A browser removes these job ids from a path, even if they are percent-encoded. */
const DOT_SEGMENT = /(?<=^\/v1\/jobs\/)\.\.?(?=\/|$)/;

export const getJobPath = (jobId) => `/v1/jobs/${encodeURIComponent(jobId)}`;
export const storeToken = (token) => sessionStorage.setItem("token", token.trim());

/** A network failure is a TypeError, whose message differs between browsers and names no cause. */
function explainFailure(error) {
  throw error instanceof TypeError ? new Error(`the node at ${location.host} is unreachable`) : error;
}

export async function fetchResponse(path, signal) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const [dotSegment] = path.match(DOT_SEGMENT) ?? [];
  if (dotSegment) headers["meshvm-job-id"] = dotSegment;
  const response = await fetch(path.replace(DOT_SEGMENT, "-"), { headers, signal }).catch(explainFailure);
  getElement("token-form").hidden = response.status !== 401;
  if (response.status === 401) throw new Error("the token is missing or wrong");
  if (!response.ok) throw Object.assign(new Error(), (await response.json()).error);
  return response;
}

export async function fetchJson(path, signal) {
  const body = await (await fetchResponse(path, signal)).json().catch(explainFailure);
  signal.throwIfAborted();
  return body;
}
