// Requests to the HTTP API. All are GET requests, so a reader's token is sufficient.

import { getElement } from "./dom.js";

export const getJobPath = (jobId) => `/v1/jobs/${encodeURIComponent(jobId)}`;
export const storeToken = (token) => sessionStorage.setItem("token", token.trim());

export async function fetchResponse(path, signal) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, { headers: token ? { authorization: `Bearer ${token}` } : {}, signal });
  getElement("token-form").hidden = response.status !== 401;
  if (response.status === 401) throw new Error("the token is missing or wrong");
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response;
}

export async function fetchJson(path, signal) {
  const body = await (await fetchResponse(path, signal)).json();
  signal.throwIfAborted();
  return body;
}
