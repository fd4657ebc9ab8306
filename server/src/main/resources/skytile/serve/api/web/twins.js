// An object may have several detections in one exposure. The primary one speaks for them all.

import { standing } from "./withdrawn.js";

const SOURCE_BITS = 28n;

export const exposureOf = ({ detectionId }) => BigInt(detectionId) >> SOURCE_BITS;

/** From the 32-bit values, as the node has it, so that both find the same ties. */
function strength({ flux, fluxErr }) {
  const ratio = Math.abs(Math.fround(flux)) / Math.fround(fluxErr);
  return Number.isFinite(ratio) ? ratio : 0;
}

/** Twins come by rising id, and the first of equals wins. */
function primaryAt(all, place) {
  const detections = standing(all);
  const exposure = exposureOf(detections.at(place));
  return d3.greatest(
    detections.filter((d) => exposureOf(d) === exposure),
    strength,
  );
}

/** Each takes an object's detections in order of time, and passes over withdrawn ones. */
export const firstPrimary = (detections) => primaryAt(detections, 0);
export const lastPrimary = (detections) => primaryAt(detections, -1);
