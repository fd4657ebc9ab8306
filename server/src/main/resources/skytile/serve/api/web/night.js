import { address, go, linkWith } from "./address.js";
import { getJson } from "./api.js";
import { byId, figures, html, patch, showMessage } from "./dom.js";
import { allExposures, nearestNight, timesOf } from "./exposures.js";
import { feedExposures, startFeed } from "./feed.js";
import { count, number, seconds } from "./format.js";
import { isLate, showPromise, waitOf, waitText } from "./promise.js";
import { showSky } from "./sky.js";
import { clockOf, dateOf, mjdOf, nightOf } from "./time.js";
import { showWaits } from "./waits.js";

const RECENT_EXPOSURES = 2000;

const NOTHING = { choice: null, marks: null, night: null, latest: null, exposures: [] };
let shown = NOTHING;

/** A published exposure never changes, so only those after the last such one are fetched. */
async function load({ date, span }, { lastSaved, lastPublished }) {
  const choice = `${date} ${span}`;
  const marks = `${lastSaved} ${lastPublished}`;
  if (lastSaved === 0 || (choice === shown.choice && marks === shown.marks)) {
    return shown;
  }
  const latest = nightOf((await getJson(`v1/exposures/${lastSaved}`)).mjd);
  const chosen = date ? Math.floor(mjdOf(date)) : latest;
  if (Number.isNaN(chosen)) {
    throw new Error(`“${date}” is not a date such as 2027-01-05`);
  }
  const night = span ? null : chosen;
  const known = night === shown.night ? shown.exposures : [];
  const kept = known.filter((exposure) => exposure.published);
  const from = Math.max(
    (kept.at(-1)?.exposureId ?? 0) + 1,
    span ? lastSaved - RECENT_EXPOSURES + 1 : 1,
  );
  const added = (await allExposures({ from, ...(span ? {} : timesOf(night, night)) })).map(
    (exposure) => ({
      ...exposure,
      published: exposure.exposureId <= lastPublished,
      waitedSeconds: null,
    }),
  );
  // The oldest that waits may be of another night, and ids have gaps.
  const waiting = added.some((exposure) => !exposure.published)
    ? (await getJson("v1/exposures", { from: lastPublished + 1, limit: 1 })).exposures
    : [];
  const oldest = added.find((exposure) => exposure.exposureId === waiting[0]?.exposureId);
  const exposures = [...kept, ...added].slice(span ? -RECENT_EXPOSURES : 0);
  return { choice, marks, night, latest, exposures, oldest };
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

/** Without a majority, a node knows only what it last heard, and an exposure may be waiting. */
function marksOf(status) {
  if (status && !status.error) {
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
  const isUnread = shown === NOTHING && status?.lastSaved !== 0;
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
  showPromise(exposures, status, isUnread);
}

async function step(direction) {
  try {
    const night = await nearestNight(shown.night ?? shown.latest + 1, direction);
    if (night !== null) {
      go(linkWith({ date: night === shown.latest ? "" : dateOf(night), span: "" }));
    }
  } catch (error) {
    showMessage(byId("failure"), error.message);
  }
}

export const nightView = {
  open: ({ options }, isAgain) => startFeed(options, isAgain),

  async refresh(status, signal) {
    const { options } = address();
    const loaded = await load(options, status);
    signal.throwIfAborted();
    if (loaded.oldest) {
      loaded.oldest.waitedSeconds = status.oldestWaitSeconds;
    }
    if (loaded !== shown || shown === NOTHING) {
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
