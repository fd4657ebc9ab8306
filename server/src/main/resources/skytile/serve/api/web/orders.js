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

/** It rises with each change of the orders, so that a view can tell when to draw again. */
let edition = 0;
export const ordersEdition = () => edition;

/** An order may await its own exposure's return, or the exposure that it takes effect with. */
const isWaiting = (exposure) => exposure?.withdrawn?.orders.some(({ since }) => !since) ?? true;

let lastSaved = null;

/** A status tells when the orders that were waiting are worth reading again. */
export async function readOrders(signal, status = null) {
  lastSaved = status?.lastSaved ?? lastSaved;
  const answer = await getJson("v1/withdrawals", after === null ? {} : { after }, signal);
  after ??= answer.after;
  const listed = new Map(answer.exposures.map(({ exposureId, orders }) => [exposureId, orders]));
  for (const exposureId of [...recent.keys()].filter((id) => !listed.has(id))) {
    recent.delete(exposureId);
    edition += 1;
  }
  for (const [exposureId, orders] of listed) {
    const [old, readAt] = [recent.get(exposureId), lastSaved];
    if (orders !== old?.orders || (readAt !== old.readAt && isWaiting(old.exposure))) {
      // An order may be of a lost exposure, and only the exposure that has its id now can tell.
      recent.set(exposureId, { orders, readAt, exposure: await exposureOrNull(exposureId) });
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
