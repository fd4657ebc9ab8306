import { address, go, linkWith } from "./address.js";
import { getJson, messageOf } from "./api.js";
import { byId, figures, html, patch, showMessage } from "./dom.js";
import { allExposures, lastExposures, latestNight, nearestNight, timesOf } from "./exposures.js";
import { feedExposures, startFeed } from "./feed.js";
import { count, number, seconds } from "./format.js";
import { isMirror, seesAll } from "./health.js";
import { ordersEdition } from "./orders.js";
import { isLate, showPromise, waitOf, waitText } from "./promise.js";
import { showSky } from "./sky.js";
import { clockOf, dateOf, mjdOf, nightOf, parseNight } from "./time.js";
import { showWaits } from "./waits.js";

const RECENT_EXPOSURES = 2000;

/** Some waits never come, so the longer the list that lacks them, the less often it is read again. */
const PAUSE_MS_EACH = 10;

/** A list that has trailed the status for so long supports no verdict. */
const TRAILING_MS = 5000;

/** The marks are those of the status that the exposures were read under, and null until then. */
const NOTHING = { choice: null, marks: null, night: null, latest: null, exposures: [] };
let shown = NOTHING;
let levelAt = 0;

const choiceOf = ({ date, span }) => `${date} ${span}`;
const progressOf = ({ lastSaved, lastPublished }) => `${lastSaved} ${lastPublished}`;

/** Waits come in order, and on a mirror after their exposures. Up to the last one, none changes. */
const settled = (exposures) =>
  exposures.slice(0, exposures.findLastIndex((e) => e.published && e.waitSeconds !== null) + 1);

async function readAfter(kept, night, latest, lastSaved) {
  const from = (kept.at(-1)?.exposureId ?? 0) + 1;
  if (night === latest) {
    // A mirror that is behind refuses a range whose end it has not passed.
    const { fromMjd, untilMjd } = timesOf(night, night);
    return (await allExposures({ from, fromMjd })).filter((exposure) => exposure.mjd < untilMjd);
  }
  if (night !== null) {
    return allExposures({ from, ...timesOf(night, night) });
  }
  return kept.length > 0 ? allExposures({ from }) : lastExposures(RECENT_EXPOSURES, lastSaved);
}

async function load({ date, span }, status) {
  const { lastSaved, lastPublished } = status;
  const marks = progressOf(status);
  // Any exposure may be withdrawn, so all are read again after a new order.
  const edition = ordersEdition();
  const isOld = edition !== shown.edition;
  if (lastSaved === 0 || (marks === shown.marks && performance.now() < shown.dueAt && !isOld)) {
    return shown;
  }
  const lastNight = nightOf((await getJson(`v1/exposures/${lastSaved}`)).mjd);
  const latest = await latestNight(Math.max(lastNight, shown.latest));
  const night = span ? null : date ? parseNight(date) : latest;
  const kept = night === shown.night && !isOld ? settled(shown.exposures) : [];
  const added = (await readAfter(kept, night, latest, lastSaved)).map((exposure) => ({
    ...exposure,
    published: exposure.exposureId <= lastPublished,
    waitedSeconds: null,
  }));
  // The oldest that waits may be of another night, and ids have gaps.
  const waiting = added.some((exposure) => !exposure.published)
    ? (await getJson("v1/exposures", { from: lastPublished + 1, limit: 1 })).exposures
    : [];
  const oldest = added.find((exposure) => exposure.exposureId === waiting[0]?.exposureId);
  const exposures = [...kept, ...added].slice(span ? -RECENT_EXPOSURES : 0);
  const awaited = exposures.slice(settled(exposures).length).filter((e) => e.published).length;
  const dueAt = awaited > 0 ? performance.now() + PAUSE_MS_EACH * awaited : Infinity;
  return { ...shown, marks, night, latest, exposures, oldest, dueAt, edition };
}

function showTitle({ night, latest, exposures }) {
  const [first, last] = d3.extent(exposures, (exposure) => exposure.mjd);
  const between = (format) => (first ? `${format(first)} to ${format(last)}` : "");
  const daysAgo = nightOf(mjdOf(Date.now())) - night;
  const notes = [
    daysAgo === 0 ? "tonight" : night === latest && "the latest",
    daysAgo > 0 && `${count(daysAgo, "day")} ago`,
    first && `${between(clockOf)} TAI`,
    first && `MJD ${first.toFixed(2)}`,
  ];
  const [title, note] =
    night === null
      ? [latest === null ? "No night yet" : "The last exposures", between(dateOf)]
      : [`Night of ${dateOf(night)}`, notes.filter(Boolean).join(" · ")];
  patch(byId("night-title"), `${title} `, html("small", {}, note));
  const date = document.querySelector("[data-option=date]");
  if (date !== document.activeElement) {
    date.value = night === null ? "" : dateOf(night);
  }
}

/** A node without a majority, or a mirror that is behind, knows only what it last heard. */
function marksOf(status) {
  if (seesAll(status)) {
    return {
      "Last saved": [`${status.lastSaved}`, `published: ${status.lastPublished}`],
      Backlog: number(status.backlog),
    };
  }
  return {
    "Last saved": status?.lastSaved > 0 ? `at least ${status.lastSaved}` : "not known",
    Backlog: ["not known", status?.backlog > 0 ? `${number(status.backlog)} when last heard` : ""],
  };
}

export function showFigures(status) {
  const { exposures } = shown;
  const isUnread = shown.marks === null && status?.lastSaved !== 0;
  if (!seesAll(status)) {
    // Much may have happened unseen, so the list is read again before it supports a verdict.
    levelAt = -Infinity;
  } else if (progressOf(status) === shown.marks) {
    levelAt = performance.now();
  }
  const slowest = d3.greatest(exposures, (exposure) => waitOf(exposure) ?? Number.NaN);
  const worst = (e) => [
    html("span", { class: isLate(e) ? "bad" : "" }, `${e.exposureId}`),
    waitText(e),
  ];
  const values = {
    "Slowest exposure": slowest ? worst(slowest) : "–",
    "Median wait": seconds(d3.median(exposures, (exposure) => exposure.waitSeconds)),
    Alerts: isUnread
      ? "–"
      : [number(d3.sum(exposures, (e) => e.alerts)), `in ${count(exposures.length, "exposure")}`],
    ...marksOf(status),
  };
  patch(byId("figures"), figures(values));
  const isTrailing = shown.marks !== null && performance.now() - levelAt > TRAILING_MS;
  showPromise(exposures, status, { isUnread, isLost: shown.isRefused || isTrailing });
}

async function step(direction) {
  try {
    const night = await nearestNight(shown.night ?? shown.latest + 1, direction);
    if (night !== null) {
      go(linkWith({ date: night === shown.latest ? "" : dateOf(night), span: "" }));
    }
  } catch (error) {
    showMessage(byId("failure"), messageOf(error));
  }
}

export const nightView = {
  /** Nothing of the last choice stays under the new address. */
  open({ options }, isAgain) {
    startFeed(options, isAgain);
    if (choiceOf(options) !== shown.choice) {
      shown = { ...NOTHING, latest: shown.latest, isRefused: true };
      patch(byId("night-title"), "The night");
      showSky([]);
      showWaits([], "");
      const night = options.span ? null : options.date ? parseNight(options.date) : shown.latest;
      shown = { ...shown, choice: choiceOf(options), night, isRefused: false };
    }
  },

  async refresh(status, signal) {
    const { options } = address();
    const loaded = await load(options, status);
    signal.throwIfAborted();
    // A mirror does not know when the cluster acknowledged an exposure.
    if (loaded.oldest && !isMirror(status)) {
      loaded.oldest.waitedSeconds = status.oldestWaitSeconds;
    }
    if (loaded !== shown || shown.marks === null) {
      shown = loaded;
      showSky(shown.exposures);
      showWaits(shown.exposures);
    } else if (shown.oldest) {
      showWaits(shown.exposures);
    }
    showTitle(shown);
    showFigures(status);
    feedExposures(shown.exposures, status);
  },
};

byId("earlier").addEventListener("click", () => step(-1));
byId("later").addEventListener("click", () => step(1));
