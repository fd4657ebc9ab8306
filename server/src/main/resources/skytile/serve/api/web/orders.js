// A light curve marks a withdrawal only once a later exposure is published, and an alert never does.
// So the page reads the newest orders itself, and holds every detection against them.

import { getJson } from "./api.js";
import { exposureOrNull } from "./exposures.js";
import { exposureOf } from "./twins.js";

const CHIP_BITS = 20n;
const CHIP_MASK = 255n;

/** Orders that had taken effect by this exposure are marked in all that the page is sent. */
let after = null;

/** From the id of each exposure with later orders to their count, and to the exposure. */
const recent = new Map();

/** It rises with each new order, so that a view can tell when to draw again. */
let edition = 0;
export const ordersEdition = () => edition;

export async function readOrders(signal) {
  const answer = await getJson("v1/withdrawals", after === null ? {} : { after }, signal);
  after ??= answer.after;
  for (const { exposureId, orders } of answer.exposures) {
    if (orders > (recent.get(exposureId)?.orders ?? 0)) {
      // An order may be of a lost exposure, and only the exposure that has its id now can tell.
      recent.set(exposureId, { orders, exposure: await exposureOrNull(exposureId) });
      edition += 1;
    }
  }
}

export const recentExposure = (id) => recent.get(Number(id))?.exposure;

/** The exposures with an order that an answer as of this one does not show. */
export const withdrawnAfter = (asOf) =>
  [...recent.values()]
    .map(({ exposure }) => exposure)
    .filter((exposure) => exposure?.withdrawn?.orders.some(({ since }) => !since || since > asOf));

/** Whether an exposure's orders take in a detection of it. */
export function covers(exposure, { detectionId }) {
  const chip = Number((BigInt(detectionId) >> CHIP_BITS) & CHIP_MASK);
  return !!exposure?.withdrawn && (exposure.withdrawn.chips?.includes(chip) ?? true);
}

export const isNewlyWithdrawn = (d) => covers(recentExposure(exposureOf(d)), d);

/** The detections, with the newest orders marked too. */
export const withOrders = (detections) =>
  detections.map((d) => (isNewlyWithdrawn(d) ? { ...d, withdrawn: true } : d));
