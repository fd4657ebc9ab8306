// The feed searches the listed exposures and, unless a date is chosen, all later ones. A crowded exposure
// has 400,000 alerts, so it reads one at a time, the newest first, and only until its table is full.

import { go, linkWith } from "./address.js";
import { checkFilter, firstAlerts, messageOf } from "./api.js";
import { catalogColumns, hasMatches, showCatalogs } from "./catalogs.js";
import { inDegrees } from "./coordinates.js";
import { cellOf, declaredIn, namedIn } from "./declared.js";
import { byId, extra, fillTable, isInUse, minor, patch, showMessage, spare } from "./dom.js";
import { allExposures } from "./exposures.js";
import { band, magnitude, number, objectLink } from "./format.js";
import { covers, isNewlyWithdrawn } from "./orders.js";
import { withdrawnMark } from "./withdrawn.js";

const ROWS = 100;
const USUAL_DECLARED = 3;

/** By the field that each shows: its heading, its cell, and when it gives way to others. */
const COLUMNS = new Map([
  ["exposureId", ["Exposure", (a) => `${a.exposureId}`, minor]],
  ["ra", ["Position", (a) => inDegrees(a.detection, 4), spare]],
  ["band", ["Band", (a) => band(a.detection.band)]],
  ["flux", ["Flux (nJy)", (a) => number(a.detection.flux), minor]],
  ["mag", ["Mag", (a) => magnitude(a.detection.flux)]],
  ["nHistory", ["History", (a) => number(a.nHistory), minor]],
  ["score", ["Score", (a) => number(a.score, 2)]],
  ["outburst", ["Outburst", (a) => number(a.outburst, 2), minor]],
]);

const newSearch = ({ where = "", date, span }) => ({
  choice: `${date} ${span} ${where}`,
  where,
  follows: !date,
  // From an exposure's id to its alerts that pass, or to null until it has been read.
  found: new Map(),
  // From an exposure's id to the exposure, as it was last read.
  exposures: new Map(),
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
let rows = [];

/** The alerts so far, the ids that they come from, and the next id to read if rows are lacking. */
function progress({ found, exposures }) {
  const alerts = [];
  const read = [];
  for (const id of [...found.keys()].sort((a, b) => b - a)) {
    if (alerts.length >= ROWS) {
      found.delete(id);
      exposures.delete(id);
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
  for (const exposure of [...listed, ...later]) {
    const { exposureId } = exposure;
    own.exposures.set(exposureId, exposure);
    if (exposureId <= through && !own.found.has(exposureId)) {
      own.found.set(exposureId, null);
    }
  }
  own.through = through;
}

const isWithdrawn = ({ exposureId, detection }) =>
  covers(search.exposures.get(exposureId), detection) || isNewlyWithdrawn(detection);

/** A column that the filter names is shown at any width. The survey's own then follow the id. */
function columnsOf(alerts) {
  const declared = declaredIn(alerts.map((alert) => alert.detection));
  const named = namedIn(search.where, [...COLUMNS.keys(), ...declared]);
  const own = (name) => (a) => cellOf(name)(a.detection);
  const usual = [...COLUMNS].map(([field, [heading, cell, rank = (always) => always]]) => {
    const givesWay = field === "ra" && declared.length > 0 ? extra : rank;
    return [heading, named.includes(field) ? cell : givesWay(cell)];
  });
  return [
    ["Object", (a) => [objectLink(a), ...(isWithdrawn(a) ? [withdrawnMark()] : [])]],
    ...declared.filter((name) => named.includes(name)).map((name) => [name, own(name)]),
    ...catalogColumns(alerts, search.where),
    ...usual,
    ...declared
      .slice(0, USUAL_DECLARED)
      .filter((name) => !named.includes(name))
      .map((name) => [name, spare(own(name))]),
  ];
}

function showRows() {
  fillTable(byId("feed"), columnsOf(rows), rows, (alert) => ({
    "data-key": alert.alertId,
    ...(isWithdrawn(alert) ? { class: "withdrawn" } : {}),
  }));
}

function show() {
  const { alerts, read, next } = progress(search);
  const count = alerts.length < ROWS ? alerts.length : `the first ${ROWS}`;
  const range =
    read.length === 1
      ? `in exposure ${read[0]}`
      : `from exposure ${read[0]} back to ${read.at(-1)}`;
  rows = alerts;
  showRows();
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
    const { where, stop } = own;
    const wanted = ROWS - alerts.length;
    own.found.set(next, await firstAlerts(next, where, hasMatches(where), wanted, stop.signal));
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
    if (own.refused) {
      byId("feed-error").scrollIntoView({ block: "nearest" });
    }
    if (isHeld()) {
      showRows(); // The rows stay, but any may have been withdrawn.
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
  showCatalogs(byId("feed-catalogs"));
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
