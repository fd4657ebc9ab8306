// The feed searches the listed exposures and, unless a date is chosen, all later ones. A crowded exposure
// has 400,000 alerts, so it reads one at a time, the newest first, and only until its table is full.

import { go, linkWith } from "./address.js";
import { checkFilter, firstAlerts, messageOf } from "./api.js";
import { inDegrees } from "./coordinates.js";
import { cellOf, declaredIn, namedIn } from "./declared.js";
import { byId, fillTable, isInUse, minor, patch, showMessage, spare } from "./dom.js";
import { allExposures } from "./exposures.js";
import { band, magnitude, number, objectLink } from "./format.js";

const ROWS = 100;
const USUAL_DECLARED = 3;

const COLUMNS = {
  Object: objectLink,
  Exposure: minor((a) => `${a.exposureId}`),
  Position: spare((a) => inDegrees(a.detection, 4)),
  Band: (a) => band(a.detection.band),
  "Flux (nJy)": minor((a) => number(a.detection.flux)),
  Mag: (a) => magnitude(a.detection.flux),
  History: minor((a) => number(a.nHistory)),
  Score: (a) => number(a.score, 2),
  Outburst: minor((a) => number(a.outburst, 2)),
};

const newSearch = ({ where = "", date, span }) => ({
  choice: `${date} ${span} ${where}`,
  where,
  follows: !date,
  // From an exposure's id to its alerts that pass, or to null until it has been read.
  found: new Map(),
  through: null,
  busy: false,
  isChecked: !where,
  refused: false,
  stop: new AbortController(),
});

let search = newSearch({});
let listed = [];
let lastPublished = null;

/** What the table shows, and how far the search had come then. */
let note = "";

/** The alerts so far, the ids that they come from, and the next id to read if rows are lacking. */
function progress({ found }) {
  const alerts = [];
  const read = [];
  for (const id of [...found.keys()].sort((a, b) => b - a)) {
    if (alerts.length >= ROWS) {
      found.delete(id);
    } else if (found.get(id) === null) {
      return { alerts, read, next: id };
    } else {
      alerts.push(...found.get(id));
      read.push(id);
    }
  }
  return { alerts: alerts.slice(0, ROWS), read, next: null };
}

/** The list holds one night, so exposures that were published meanwhile are asked for. */
async function addExposures(own) {
  const through = lastPublished;
  const later =
    own.follows && (own.through ?? through) < through
      ? await allExposures({ from: own.through + 1 })
      : [];
  for (const { exposureId } of [...listed, ...later]) {
    if (exposureId <= through && !own.found.has(exposureId)) {
      own.found.set(exposureId, null);
    }
  }
  own.through = through;
}

/** Of the survey's own columns it has the first few, and those that the filter names. */
function columnsOf(alerts) {
  const declared = declaredIn(alerts.map((alert) => alert.detection));
  const names = new Set([...declared.slice(0, USUAL_DECLARED), ...namedIn(search.where, declared)]);
  return [
    ...Object.entries(COLUMNS),
    ...[...names].map((name) => [name, spare((a) => cellOf(name)(a.detection))]),
  ];
}

function show() {
  const { alerts, read, next } = progress(search);
  const count = alerts.length < ROWS ? alerts.length : `the first ${ROWS}`;
  const range =
    read.length === 1
      ? `in exposure ${read[0]}`
      : `from exposure ${read[0]} back to ${read.at(-1)}`;
  fillTable(byId("feed"), columnsOf(alerts), alerts, (alert) => ({ "data-key": alert.alertId }));
  note =
    read.length === 0
      ? ""
      : `${count} that pass, ${range}${next === null ? "" : "; still searching"}`;
  patch(byId("feed-note"), note);
}

/** One exposure can replace every row, so the table stands still under a reader who is using it. */
const isHeld = () => byId("pause").checked || isInUse(byId("feed"));

async function readNext(own) {
  await addExposures(own);
  const { alerts, next } = progress(own);
  if (next !== null) {
    own.found.set(next, await firstAlerts(next, own.where, ROWS - alerts.length, own.stop.signal));
  } else if (!own.isChecked && own.found.size === 0) {
    await checkFilter(own.where, own.stop.signal);
    own.isChecked = true;
  }
  return next !== null;
}

async function refresh() {
  const own = search;
  if (own.busy || own.refused || lastPublished === null) {
    return;
  }
  own.busy = true;
  let message = "";
  try {
    let more = true;
    while (more && own === search && !isHeld() && !byId("night").hidden) {
      show();
      more = await readNext(own);
    }
  } catch (error) {
    own.refused = error.status === 400;
    message = messageOf(error);
  }
  own.busy = false;
  if (own === search) {
    showMessage(byId("feed-error"), message);
    if (isHeld()) {
      const pause = byId("pause").checked ? "paused" : "paused until you leave the table";
      patch(byId("feed-note"), [note, pause].filter(Boolean).join("; "));
    }
  }
}

export function feedExposures(exposures, status) {
  listed = exposures;
  lastPublished = status.lastPublished;
  refresh();
}

export function startFeed(options, isAgain) {
  const wanted = newSearch(options);
  byId("where").value = wanted.where;
  if (isAgain || wanted.choice !== search.choice) {
    search.stop.abort();
    search = wanted;
    byId("pause").checked = false;
    showMessage(byId("feed-error"), "");
  }
  show();
}

byId("filter").addEventListener("submit", (event) => {
  event.preventDefault();
  go(linkWith({ where: byId("where").value.trim() }));
});
