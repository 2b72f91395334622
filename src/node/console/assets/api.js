// Requests to the admin API. The token stays in this tab's session storage, and is sent only as a header.

const TOKEN_KEY = "seawall-token";
const RETRY_DELAY_MS = 1000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Returns "?" and the parameters that have a value, or an empty string. */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value != null && value !== "");
  return entries.length === 0 ? "" : `?${new URLSearchParams(entries)}`;
}

export const getServerPath = (name) => `servers/${encodeURIComponent(name)}`;

/**
 * Returns the JSON reply of `path`, which is relative to /v1/. Status 401 also fires the event "unauthorized". A GET is
 * repeated while the node is busy or waits for a failover.
 */
export async function sendRequest(path, query = {}, {method = "GET", body, signal, retryCount = 3} = {}) {
  // The browser would remove such a segment, and so request another resource.
  const dotSegment = path.split("/").find((segment) => segment === "." || segment === "..");
  if (dotSegment) throw new ApiError(0, `the name "${dotSegment}" cannot be part of a URL; rename the server`);
  let response;
  try {
    response = await fetch(`v1/${path}${formatQuery(query)}`, {
      method,
      signal,
      body: JSON.stringify(body),
      headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
    });
  } catch (error) {
    if (signal?.aborted) throw error;
    throw new ApiError(0, "this node does not answer; try again, or open the console of another node");
  }
  if (response.ok) return response.json();
  if ([429, 503].includes(response.status) && method === "GET" && retryCount > 0) {
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    return sendRequest(path, query, {signal, retryCount: retryCount - 1});
  }
  if (response.status === 401) window.dispatchEvent(new Event("unauthorized"));
  const reply = await response.json().catch(() => ({}));
  throw new ApiError(response.status, reply.error ?? `the request failed with HTTP status ${response.status}`);
}
