// The survey's catalogues: what a condition can name, and the rows that come beside alerts.

import { getJson } from "./api.js";
import { cellOf } from "./declared.js";
import { html, minor, patch } from "./dom.js";

/** Lists them under a condition's box. It is only a hint, so a failure leaves it as it was. */
export async function showCatalogs(element) {
  const answer = await getJson("v1/catalogs").catch(() => null);
  const described = answer?.catalogs.map(({ name, columns }) => [
    " ",
    html("code", {}, name),
    ` has ${columns.map((column) => column.name).join(", ")}.`,
  ]);
  if (described) {
    patch(
      element,
      described.length > 0 ? ["Catalogues for near(name, arcsec):", ...described.flat()] : [],
    );
  }
}

/** Whether the node can put one row of each catalogue beside the alerts that pass. */
export function hasMatches(where) {
  const names = [...where.toLowerCase().matchAll(/\bnear\s*\(\s*(\w+)/g)].map((call) => call[1]);
  return names.length > 0 && new Set(names).size === names.length;
}

/** For each catalogue in which some alert has a row: its separation, and the columns that are named. */
export function catalogColumns(alerts, where) {
  const words = new Set(where.toLowerCase().match(/[\w.]+/g));
  const found = alerts.flatMap((alert) => Object.entries(alert.catalogs ?? {}));
  return [...new Map(found.filter(([, row]) => row))].flatMap(([name, row]) => {
    const isNamed = (key) => words.has(`${name}.${key}`.toLowerCase());
    const cell = (key) => (alert) => cellOf(key)(alert.catalogs?.[name] ?? {});
    return Object.keys(row)
      .filter((key) => key === "separationArcsec" || isNamed(key))
      .map((key) => [`${name}.${key}`, isNamed(key) ? cell(key) : minor(cell(key))]);
  });
}
