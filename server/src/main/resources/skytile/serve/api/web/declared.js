// A survey's own columns. Their names may be any, so they are kept in lists and not as keys.

const OF_EVERY_SURVEY = new Set(
  "detectionId mjd band ra dec flux fluxErr flags withdrawn".split(" "),
);

/** The names of those that any of the detections has. */
export const declaredIn = (detections) =>
  [...new Set(detections.flatMap(Object.keys))].filter((name) => !OF_EVERY_SURVEY.has(name));

/** Every digit is shown. A long comes as text, and a detection from before the column lacks it. */
export const cellOf = (name) => (row) => `${(Object.hasOwn(row, name) ? row[name] : null) ?? "–"}`;

/** Those of the names that an expression uses. */
export function namedIn(expression, names) {
  const words = new Set(expression.toLowerCase().match(/\w+/g));
  return names.filter((name) => words.has(name.toLowerCase()));
}
