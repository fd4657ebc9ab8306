// Asks the table of objects, a page at a time.

import { go, linkTo, linkWith } from "./address.js";
import { getJson } from "./api.js";
import { inSexagesimal, parsePosition } from "./coordinates.js";
import { cellOf, namedIn } from "./declared.js";
import { byId, fillTable, html, minor, patch, spare } from "./dom.js";
import { band, count, magnitude, number, objectLink } from "./format.js";
import { nightDateOf } from "./time.js";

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

/** The columns that the question names are shown at any width. */
function showRows(objects, { where = "", orderBy = "" }) {
  const names = Object.keys(objects[0] ?? {});
  const named = namedIn(`${where} ${orderBy}`, names).filter((name) => name !== "objectId");
  const columns = new Map([...Object.entries(COLUMNS), ...named.map((n) => [n, cellOf(n)])]);
  fillTable(byId("answers"), [...columns], objects, (o) => ({ "data-key": o.objectId }));
  patch(byId("query-columns"), names.length > 0 ? `The columns are ${names.join(", ")}.` : "");
}

function download(query, name) {
  const format = name.toLowerCase();
  const href = `v1/objects?${new URLSearchParams({ ...query, format })}`;
  return html("a", { href, download: `objects.${format}` }, `↓ ${name}`);
}

export const queryView = {
  async open({ options }, isAgain, signal) {
    for (const input of isAgain ? [] : byId("question").querySelectorAll("input")) {
      input.value = options[input.name] ?? "";
    }
    for (const id of ["answers", "query-note", "query-links"]) {
      patch(byId(id));
    }
    const query = queryOf(options);
    const page = { limit: ROWS, ...(options.next ? { next: options.next } : {}) };
    const { objects, asOf, next } = await getJson("v1/objects", { ...query, ...page }, signal);
    showRows(objects, query);
    const part = options.next ? "the next " : next === null ? "" : "the first ";
    patch(byId("query-note"), `${part}${count(objects.length, "object")}, as of exposure ${asOf}`);
    patch(
      byId("query-links"),
      ["CSV", "Parquet"].map((name) => download(query, name)),
      next === null ? [] : html("a", { href: linkWith({ next }) }, "Next page ›"),
    );
  },
};

byId("question").addEventListener("submit", (event) => {
  event.preventDefault();
  const given = [...new FormData(event.target)].map(([name, text]) => [name, text.trim()]);
  go(linkTo("objects", "", Object.fromEntries(given)));
});
