const PATIENCE_MS = 20_000;

const JAVA_CLASS = /\b(?:[a-z]\w*\.)+(?:\w+\$)*([A-Z]\w*?)(?:Exception|Error)\b/g;

/** A node may pass on a library's failure under its class's name, which this turns into words. */
export const inWords = (cause) =>
  cause.replace(JAVA_CLASS, (_, name) => name.replace(/(?<=[a-z])(?=[A-Z])/g, " ").toLowerCase());

/** A refusal by the node. A 503 from the status route still has the cluster's health in its body. */
export class Refusal extends Error {
  constructor(status, body) {
    super(status >= 500 ? inWords(`${body.error}`) : body.error);
    this.status = status;
    this.body = body;
  }
}

/** These are the browser's own, for an answer that did not come, or broke off. */
const isLost = (error) =>
  [TypeError, DOMException, SyntaxError].some((kind) => error instanceof kind);

/** Whether asking again may help: the node was down, slow, or not ready. */
export const isPassing = (error) => error.status >= 500 || isLost(error);

/** What to tell the reader of a failure. */
export function messageOf(error) {
  if (error.name === "TimeoutError") {
    return "This node did not answer in time.";
  }
  return isLost(error) ? "No whole answer came from this node." : error.message;
}

let timeline = null;

/**
 * Every view keeps what it has read, by ids and counts that a fork uses again. So the page is loaded
 * anew once any answer is of another timeline. The address keeps the reader's choices.
 */
export function noteTimeline(named) {
  if (named && timeline && named !== timeline) {
    location.reload();
  }
  timeline = named ?? timeline;
}

/** A path is relative to the page, which a proxy may serve under a prefix. */
async function request(path, query, accept, { signal, ...init } = {}) {
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    ...init,
    headers: { Accept: accept },
    signal: AbortSignal.any([AbortSignal.timeout(PATIENCE_MS), ...(signal ? [signal] : [])]),
  });
  noteTimeline(response.headers.get("Skytile-Timeline"));
  if (!response.ok) {
    const ofProxy = () => ({ error: `a proxy answered ${response.status}` });
    throw new Refusal(response.status, await response.json().catch(ofProxy));
  }
  return response;
}

export async function getJson(path, query = {}, signal = undefined) {
  return (await request(path, query, "application/json", { signal })).json();
}

/** From each object's id to its detections in order of time, all in one request. */
export async function lightCurves(objectIds, signal) {
  if (objectIds.length === 0) {
    return new Map();
  }
  const body = new FormData();
  body.append("objects", new Blob([["objectId", ...objectIds].join("\n")]), "objects.csv");
  const response = await request("v1/light-curves", {}, "text/csv", {
    method: "POST",
    body,
    signal,
  });
  const [names, ...rows] = d3.csvParseRows(await response.text());
  const detections = rows.map((row) => {
    const cell = (name) => row[names.indexOf(name)];
    const [exposureId, mjd, flux, fluxErr] = ["exposureId", "mjd", "flux", "fluxErr"].map((name) =>
      Number.parseFloat(cell(name)),
    );
    const [objectId, detectionId, band] = ["objectId", "detectionId", "band"].map(cell);
    const withdrawn = cell("withdrawn") === "true";
    return { objectId, detectionId, band, exposureId, mjd, flux, fluxErr, withdrawn };
  });
  return d3.group(
    d3.sort(detections, (d) => d.mjd),
    (d) => d.objectId,
  );
}

/** Fails if the node refuses the condition. The stream that this asks for ends where it begins. */
export async function checkFilter(where, signal) {
  const query = { where, follow: false };
  await (await request("v1/alerts", query, "application/x-ndjson", { signal })).body.cancel();
}

/** The first light alerts of one exposure that pass. Hanging up spares both sides the rest. */
export async function firstAlerts(exposureId, where, matches, limit, signal) {
  const query = {
    from: exposureId,
    until: exposureId,
    history: false,
    progress: true,
    ...(where ? { where, matches } : {}),
  };
  const response = await request("v1/alerts", query, "application/x-ndjson", { signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const alerts = [];
  let partial = "";
  let complete = false;
  while (!complete && alerts.length < limit) {
    const { done, value } = await reader.read();
    if (done) {
      throw new Error("the alerts were cut short, as they may be behind a proxy");
    }
    const lines = (partial + value).split("\n");
    partial = lines.pop();
    for (const line of lines) {
      const record = alerts.length < limit ? JSON.parse(line) : {};
      if (record.alertId) {
        alerts.push(record);
      }
      complete ||= record.completeThrough >= exposureId;
    }
  }
  await reader.cancel();
  return alerts;
}
