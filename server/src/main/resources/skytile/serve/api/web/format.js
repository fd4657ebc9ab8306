import { linkTo } from "./address.js";
import { html } from "./dom.js";
import { countWithdrawn } from "./withdrawn.js";

const ZERO_POINT = 31.4;

export const BANDS = [..."ugrizy"];

/** The AB magnitude of the size of a flux in nJy. */
export const magOf = (flux) => (flux ? ZERO_POINT - 2.5 * Math.log10(Math.abs(flux)) : Number.NaN);
export const fluxOf = (mag) => 10 ** ((ZERO_POINT - mag) / 2.5);
export const magErrOf = ({ flux, fluxErr }) =>
  flux && fluxErr > 0 ? ((2.5 / Math.LN10) * fluxErr) / Math.abs(flux) : Number.NaN;

export const number = (value, digits = 0) =>
  Number.isFinite(value) ? d3.format(`,.${digits}f`)(value) : "–";

export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export const seconds = (value) =>
  Number.isFinite(value) ? `${number(value, value < 10 ? 2 : 1)} s` : "–";

/** A fading has a magnitude too, so it is marked. */
export const magnitude = (flux) =>
  flux < 0
    ? html(
        "span",
        { class: "quiet", title: "fainter than the reference" },
        `(${number(magOf(flux), 2)})`,
      )
    : number(magOf(flux), 2);

/** How many of an object's detections stand. */
export function detectionCount(detections) {
  const withdrawn = countWithdrawn(detections);
  const note = withdrawn > 0 ? [html("small", {}, `and ${number(withdrawn)} withdrawn`)] : [];
  return [number(detections.length - withdrawn), ...note];
}

export const band = (letter) => html("b", { class: `band-${letter}` }, letter);

/** A detection's band and magnitude, if there is one. */
export const brightness = (d) => (d ? [band(d.band), " ", magnitude(d.flux)] : ["–"]);

export const objectLink = ({ objectId, alertId }) =>
  html("a", { href: linkTo("object", objectId, { alert: alertId }) }, objectId);
