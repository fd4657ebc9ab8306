// The node keeps the ranking, and searches a little further each time that it is asked.

import { linkTo } from "./address.js";
import { getJson, lightCurves } from "./api.js";
import { inSexagesimal } from "./coordinates.js";
import { byId, fillTable, html, isInUse, minor, patch, spare } from "./dom.js";
import { brightness, count, detectionCount, number, objectLink } from "./format.js";
import { smallLightCurve } from "./lightcurve.js";
import { isNewlyWithdrawn, ordersEdition, readOrders, withOrders } from "./orders.js";
import { dateOf, nightDateOf } from "./time.js";
import { lastPrimary } from "./twins.js";
import { withdrawnMark } from "./withdrawn.js";

const USUAL_NIGHTS = 7;
const WORTH_FOLLOWING = 0.5;

function nightLink({ objectId, mjd }) {
  const date = nightDateOf(mjd);
  return html("a", { href: linkTo("night", "", { date, where: `objectId = ${objectId}` }) }, date);
}

const COLUMNS = {
  Object: (c) => [
    objectLink(c),
    html("small", {}, inSexagesimal(c)),
    ...(c.withdrawn ? [withdrawnMark()] : []),
  ],
  "Score, night": (c) => [
    html("b", { class: c.outburst > WORTH_FOLLOWING ? "fair" : "" }, number(c.outburst, 2)),
    html("small", {}, nightLink(c)),
  ],
  Detections: minor((c) => detectionCount(c.curve)),
  "Last night": minor((c) => (c.last ? nightDateOf(c.last.mjd) : "–")),
  "Last flux (nJy)": spare((c) => number(c.last?.flux)),
  "Last mag": minor((c) => brightness(c.last)),
  "Light curve": (c) => smallLightCurve(c.curve),
};

/** How many nights the table is of, and the last exposure of a finished search. */
let nights = null;
let finishedAt = null;

/** What the table shows, and how far the search had come then. */
let note = "";

/** Light curves by their objects. Any exposure may add to any of them. */
let kept = { asOf: null, curves: new Map() };

async function withCurves(candidates, asOf, signal) {
  const known = kept.asOf === asOf ? kept.curves : new Map();
  const lacking = candidates.map((c) => c.objectId).filter((id) => !known.has(id));
  const curves = new Map([...known, ...(await lightCurves(lacking, signal))]);
  kept = { asOf, curves };
  return candidates.map((c) => ({
    ...c,
    curve: curves.get(c.objectId).filter((d) => d.exposureId <= asOf),
  }));
}

/** The candidates in the table, and the orders that they were last drawn with. */
let shown = { candidates: [], edition: 0 };

/** The ranking drops a withdrawn alert only once another exposure is published. */
function show(candidates) {
  shown = { candidates, edition: ordersEdition() };
  const rows = candidates.map((c) => {
    const curve = withOrders(c.curve);
    const withdrawn = isNewlyWithdrawn({ detectionId: c.alertId });
    return { ...c, curve, withdrawn, last: lastPrimary(curve) };
  });
  fillTable(byId("candidates"), COLUMNS, rows, (c) => ({
    "data-key": c.objectId,
    ...(c.withdrawn ? { class: "withdrawn" } : {}),
  }));
}

export const outburstsView = {
  open({ options }) {
    const wanted = Number(options.nights ?? USUAL_NIGHTS);
    finishedAt = null;
    if (wanted !== nights) {
      nights = wanted;
      note = "searching";
      patch(byId("outbursts-note"), note);
      patch(byId("candidates"));
      shown = { ...shown, candidates: [] };
    }
  },

  async refresh(status, signal) {
    if (shown.edition !== ordersEdition()) {
      show(shown.candidates);
    }
    if (finishedAt >= status.lastPublished && finishedAt !== null) {
      return;
    }
    await readOrders(signal);
    const found = await getJson("v1/outbursts", { nights }, signal);
    const { asOf, lastNight, searchedNights, candidates } = found;
    const rows = await withCurves(candidates, asOf, signal);
    signal.throwIfAborted();
    if (isInUse(byId("candidates"))) {
      patch(byId("outbursts-note"), `${note}; paused until you leave the table`);
      return;
    }
    show(rows);
    const isFinished = searchedNights === nights;
    const progress = isFinished
      ? `in ${count(nights, "night")}, up to exposure ${asOf}${lastNight ? ` and the night of ${dateOf(lastNight)}` : ""}`
      : `so far; searched ${searchedNights} of ${count(nights, "night")}`;
    note = `${count(rows.length, "candidate")} ${progress}`;
    patch(byId("outbursts-note"), note);
    finishedAt = isFinished ? asOf : null;
  },
};
