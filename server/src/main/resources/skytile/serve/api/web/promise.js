// The promise: 99% of alerts are published within a minute of their exposure's acknowledgment.

import { byId, html, patch } from "./dom.js";
import { count, number, seconds } from "./format.js";
import { isMirror, seesAll } from "./health.js";

export const PROMISE_SECONDS = 60;
const LATE_SHARE = 0.01;

/** Of the exposures that are still waiting, the node tells the age of the oldest alone. */
export const waitOf = (exposure) =>
  exposure.published ? exposure.waitSeconds : exposure.waitedSeconds;

export const isLate = (exposure) => waitOf(exposure) > PROMISE_SECONDS;

export function waitText(exposure) {
  if (exposure.published) {
    return seconds(exposure.waitSeconds);
  }
  return waitOf(exposure) === null ? "waiting" : `waiting, ${seconds(waitOf(exposure))} so far`;
}

const alertsOf = (exposures) => d3.sum(exposures, (exposure) => exposure.alerts);

/**
 * Whether the status's oldest wait is of one of these exposures. That is the oldest unpublished one,
 * or with none, the last, whose alerts are still being built.
 */
function holdsOldestWait(exposures, { lastSaved, lastPublished }) {
  return exposures.some((e) =>
    lastPublished < lastSaved ? e.waitedSeconds !== null : e.exposureId === lastPublished,
  );
}

/** A mirror has the cluster's waits. Of its own it knows only when it was far behind. */
function lapseFact(exposures, { lapses = [] }) {
  const delays = exposures
    .map(({ exposureId: id }) => lapses.find((l) => id > l.after && id <= l.through)?.seconds)
    .filter(Boolean);
  return (
    delays.length > 0 &&
    `${count(delays.length, "exposure")} may have taken up to ${seconds(d3.max(delays))} to reach this mirror.`
  );
}

function verdict(exposures, status, { isUnread, isLost }) {
  const isStale = !seesAll(status);
  const isOverdue =
    status?.oldestWaitSeconds > PROMISE_SECONDS && holdsOldestWait(exposures, status);
  const late = exposures.filter(isLate);
  const [published, waiting] = [true, false].map((is) =>
    exposures.filter((exposure) => exposure.published === is),
  );
  const untimed = published.filter((exposure) => waitOf(exposure) === null);
  const share = alertsOf(late) / Math.max(1, alertsOf(exposures) - alertsOf(untimed));
  const age = seconds(status?.oldestWaitSeconds);
  const facts = [
    isOverdue && !isStale && `An exposure has waited ${age} so far.`,
    late.length > 0 &&
      `${isOverdue ? "At least " : ""}${count(late.length, "exposure")} took over ${PROMISE_SECONDS} s, with ${number(100 * share, 1)}% of the alerts.`,
    late.length === 0 &&
      !isOverdue &&
      published.length > untimed.length &&
      `No ${untimed.length > 0 ? "known " : ""}wait was over ${PROMISE_SECONDS} s.`,
    waiting.length > 0 && `Still waiting: ${count(waiting.length, "exposure")}.`,
    untimed.length > 0 && `No wait is recorded here for ${count(untimed.length, "exposure")}.`,
  ].filter(Boolean);
  if (share > LATE_SHARE) {
    return ["✕ Promise broken", "bad", facts];
  }
  if (isStale) {
    const fact = isOverdue
      ? `An exposure that was acknowledged ${age} ago may still be waiting.`
      : "Exposures may be waiting, unseen from here.";
    return ["Promise not known", "quiet", [fact]];
  }
  if (isLost) {
    return ["Promise not known", "quiet", ["The exposures have not been read."]];
  }
  if (isOverdue) {
    return ["✕ Alerts are late", "bad", facts];
  }
  if (exposures.length === 0) {
    return [isUnread ? "Reading the exposures" : "No exposures", "quiet", []];
  }
  if (untimed.length > 0) {
    return ["Promise not known", "quiet", facts];
  }
  const lapse = lapseFact(exposures, status);
  if (lapse) {
    return ["Promise not known", "fair", [lapse, "At the cluster:", ...facts]];
  }
  if (waiting.length > 0) {
    return ["Promise open", "fair", facts];
  }
  const kind = late.length > 0 ? "fair" : "good";
  return isMirror(status)
    ? ["✓ Promise kept by the cluster", kind, [...facts, "The way to this mirror is not counted."]]
    : ["✓ Promise kept", kind, facts];
}

export function showPromise(exposures, status, reading) {
  const [headline, kind, facts] = verdict(exposures, status, reading);
  byId("promise").className = `narrow ${kind}`;
  patch(
    byId("promise"),
    html("small", {}, `99% of alerts within ${PROMISE_SECONDS} s`),
    html("strong", {}, headline),
    html("p", {}, facts.join(" ")),
  );
}
