// A survey's own columns. Their names may be any, so they are kept in lists and not as keys.

import { html } from "./dom.js";

const OF_EVERY_SURVEY = new Set(
  "detectionId mjd band ra dec flux fluxErr flags withdrawn".split(" "),
);

/** The names of those that any of the detections has. */
export const declaredIn = (detections) =>
  [...new Set(detections.flatMap(Object.keys))].filter((name) => !OF_EVERY_SURVEY.has(name));

/** A long comes as text, and a detection from before the column lacks it. */
const valueIn = (row, name) => (Object.hasOwn(row, name) ? row[name] : null) ?? "–";

export const allDigitsOf = (name, row) => `${valueIn(row, name)}`;

/** Five digits, and more for a large number. A time or a position keeps five decimals. */
function shortened(name, value) {
  const size = Math.abs(value);
  if (/mjd$|^(ra|dec)$/i.test(name)) {
    return d3.format(".5~f")(value);
  }
  return d3.format(size < 1e-3 || size >= 1e10 ? ".4~e" : size < 1e4 ? ".5~r" : ".0f")(value);
}

/** A table's cell. One that leaves out digits has them all in its title. */
export const cellOf = (name) => (row) => {
  const value = valueIn(row, name);
  return typeof value !== "number" || (Number.isInteger(value) && Math.abs(value) < 1e10)
    ? `${value}`
    : html("span", { title: value }, shortened(name, value));
};

/** Those of the names that an expression uses. */
export function namedIn(expression, names) {
  const words = new Set(expression.toLowerCase().match(/\w+/g));
  return names.filter((name) => words.has(name.toLowerCase()));
}
