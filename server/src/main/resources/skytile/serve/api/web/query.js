// Asks the table of objects, a page at a time.

import { go, linkTo, linkWith } from "./address.js";
import { getJson } from "./api.js";
import { showCatalogs } from "./catalogs.js";
import { inSexagesimal, parsePosition } from "./coordinates.js";
import { cellOf, namedIn } from "./declared.js";
import { byId, fillTable, html, minor, patch, spare } from "./dom.js";
import { band, count, magnitude, number, objectLink } from "./format.js";
import { readOrders, withdrawnAfter } from "./orders.js";
import { nightDateOf } from "./time.js";
import { showReasons } from "./withdrawn.js";

const ROWS = 100;
const USUAL_ARCSEC = 3600;

const COLUMNS = {
  Object: (o) => [objectLink(o), html("small", {}, inSexagesimal(o))],
  nDetections: (o) => number(o.nDetections),
  nNights: minor((o) => number(o.nNights)),
  "Last night": minor((o) => (o.lastMjd === null ? "–" : nightDateOf(o.lastMjd))),
  "Last mag": minor((o) => (o.lastBand ? [band(o.lastBand), " ", magnitude(o.lastFlux)] : "–")),
  score: spare((o) => number(o.score, 2)),
  outburst: spare((o) => number(o.outburst, 2)),
};

const queryOf = ({ where, orderBy, near, radius = USUAL_ARCSEC }) => ({
  ...(where ? { where } : {}),
  ...(orderBy ? { orderBy } : {}),
  ...(near ? { ...parsePosition(near), radius } : {}),
});

/** The columns that the question names follow the id, and are shown at any width. */
function showRows(objects, { where = "", orderBy = "" }) {
  const names = Object.keys(objects[0] ?? {});
  const named = namedIn(`${where} ${orderBy}`, names).filter((name) => name !== "objectId");
  const [id, ...usual] = Object.entries(COLUMNS);
  const columns = [
    id,
    ...named.map((name) => [name, cellOf(name)]),
    ...usual.filter(([name]) => !named.includes(name)),
  ];
  fillTable(byId("answers"), columns, objects, (o) => ({ "data-key": o.objectId }));
  patch(byId("query-columns"), names.length > 0 ? `The columns are ${names.join(", ")}.` : "");
}

function download(query, name) {
  const format = name.toLowerCase();
  const href = `v1/objects?${new URLSearchParams({ ...query, format })}`;
  return html("a", { href, download: `objects.${format}` }, `↓ ${name}`);
}

/** From the token of each page that was offered to that of the page before it. */
const earlierPages = new Map();

/** The kind of link that is being followed. The browser may drop the focus as it moves. */
let followed = "";

/** The exposure that the table is as of. */
let shownAsOf = Infinity;

/**
 * A page whose address came from elsewhere leads back to the first. A link that leads nowhere keeps
 * its place, so that the other never moves under a finger.
 */
function pageLinks(present, next) {
  const link = (rel, token, text) => html("a", { rel, href: linkWith({ next: token }) }, text);
  const back = earlierPages.has(present) ? "‹ Previous page" : "‹ First page";
  earlierPages.set(`${next}`, present);
  const unused = (text) => html("span", { class: "unused" }, text);
  return present || next !== null
    ? [
        present ? link("prev", earlierPages.get(present), back) : unused("‹ Previous page"),
        next === null ? unused("Next page ›") : link("next", next, "Next page ›"),
      ]
    : [];
}

function showOrders() {
  const exposures = withdrawnAfter(shownAsOf);
  byId("query-orders").hidden = exposures.length === 0;
  showReasons(byId("query-withdrawn"), exposures);
}

export const queryView = {
  async open({ options }, isAgain, signal) {
    for (const input of isAgain ? [] : byId("question").querySelectorAll("input")) {
      input.value = options[input.name] ?? "";
    }
    const paging = followed;
    followed = "";
    shownAsOf = Infinity;
    byId("query-orders").hidden = true;
    for (const id of ["answers", "query-note", "query-links"]) {
      patch(byId(id));
    }
    showCatalogs(byId("query-catalogs"));
    const query = queryOf(options);
    const page = { limit: ROWS, ...(options.next ? { next: options.next } : {}) };
    await readOrders(signal);
    const { objects, asOf, next } = await getJson("v1/objects", { ...query, ...page }, signal);
    showRows(objects, query);
    const part = options.next ? "the next " : next === null ? "" : "the first ";
    patch(byId("query-note"), `${part}${count(objects.length, "object")}, as of exposure ${asOf}`);
    patch(
      byId("query-links"),
      ["CSV", "Parquet"].map((name) => download(query, name)),
      pageLinks(options.next, next),
    );
    if (paging) {
      const link = (selector) => byId("query-links").querySelector(selector);
      (link(`[rel=${paging}]`) ?? link("[rel]"))?.focus();
    }
    shownAsOf = asOf;
    showOrders();
  },

  refresh: showOrders,
};

byId("query-links").addEventListener("click", ({ target }) => {
  followed = target.rel;
});
byId("question").addEventListener("submit", (event) => {
  event.preventDefault();
  const given = [...new FormData(event.target)].map(([name, text]) => [name, text.trim()]);
  go(linkTo("objects", "", Object.fromEntries(given)));
});
