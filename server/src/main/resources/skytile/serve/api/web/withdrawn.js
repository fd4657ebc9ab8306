import { html, patch } from "./dom.js";

const LISTED = 20;

/** An object's detections that stand. If all are withdrawn, those are all that it has. */
export function standing(detections) {
  const kept = detections.filter((d) => !d.withdrawn);
  return kept.length > 0 ? kept : detections;
}

export const countWithdrawn = (detections) => d3.sum(detections, (d) => (d.withdrawn ? 1 : 0));

/** The newest of these ids, whose reasons a list has room for. */
export const newest = (exposureIds) => d3.sort(new Set(exposureIds)).slice(-LISTED);

const itemsOf = ({ exposureId, withdrawn }) =>
  (withdrawn?.orders ?? []).map(({ reason, chips }) =>
    html(
      "li",
      {},
      `Exposure ${exposureId} is withdrawn`,
      chips ? ` in ${chips.length > 1 ? "chips" : "chip"} ${chips.join(", ")}` : "",
      `: ${reason}`,
    ),
  );

/** Lists why any of these exposures were withdrawn. */
export const showReasons = (list, exposures) => patch(list, exposures.flatMap(itemsOf));
