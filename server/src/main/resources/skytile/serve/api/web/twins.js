// An object may have several detections in one exposure. The primary one speaks for them all.

const SOURCE_BITS = 28n;

export const exposureOf = ({ detectionId }) => BigInt(detectionId) >> SOURCE_BITS;

/** From the 32-bit values, as the node has it, so that both find the same ties. */
function strength({ flux, fluxErr }) {
  const ratio = Math.abs(Math.fround(flux)) / Math.fround(fluxErr);
  return Number.isFinite(ratio) ? ratio : 0;
}

/** Twins come by rising id, and the first of equals wins. */
function primaryAt(all, place) {
  const detections = all.filter((d) => !d.withdrawn);
  const exposure = detections.length > 0 && exposureOf(detections.at(place));
  return d3.greatest(
    detections.filter((d) => exposureOf(d) === exposure),
    strength,
  );
}

/** Each takes an object's detections in order of time. It finds none if all are withdrawn. */
export const firstPrimary = (detections) => primaryAt(detections, 0);
export const lastPrimary = (detections) => primaryAt(detections, -1);
