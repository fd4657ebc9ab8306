import { html, patch } from "./dom.js";

const LISTED = 20;

/** What says so beside a line that is struck out, for those who cannot see the stroke. */
export const withdrawnMark = () => html("small", { class: "withdrawn-mark" }, "withdrawn");

export const countWithdrawn = (detections) => d3.sum(detections, (d) => (d.withdrawn ? 1 : 0));

/** The newest of these ids, whose reasons a list has room for. */
export const newest = (exposureIds) => d3.sort(new Set(exposureIds)).slice(-LISTED);

/** Rising chips, with each run of three or more as its ends. */
function inRanges(chips) {
  const runs = d3.groups(chips, (chip, at) => chip - at).map(([, run]) => run);
  return runs.flatMap((run) => (run.length > 2 ? `${run[0]}-${run.at(-1)}` : run)).join(", ");
}

const itemsOf = ({ exposureId, withdrawn }) =>
  (withdrawn?.orders ?? []).map(({ reason, chips }) =>
    html(
      "li",
      {},
      `Exposure ${exposureId} is withdrawn`,
      chips ? ` in ${chips.length > 1 ? "chips" : "chip"} ${inRanges(chips)}` : "",
      `: ${reason}`,
    ),
  );

/** Lists why any of these exposures were withdrawn. */
export const showReasons = (list, exposures) => patch(list, exposures.flatMap(itemsOf));
