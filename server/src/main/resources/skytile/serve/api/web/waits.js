import { addAxis, addLabel, addMarks, chart } from "./chart.js";
import { byId, fillTable, minor } from "./dom.js";
import { band, count, number } from "./format.js";
import { isLate, PROMISE_SECONDS, waitOf, waitText } from "./promise.js";
import { clockOf } from "./time.js";
import { showReasons } from "./withdrawn.js";

const [HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [220, 46, 40, 12, 196];
const LEAST_SECONDS = 0.003;
const LISTED = 200;

const COLUMNS = {
  Exposure: (e) => `${e.exposureId}`,
  TAI: (e) => clockOf(e.mjd),
  MJD: minor((e) => e.mjd.toFixed(5)),
  Band: (e) => band(e.band),
  RA: minor((e) => (e.alerts ? number(e.footprint.ra, 1) : "–")),
  Dec: minor((e) => (e.alerts ? number(e.footprint.dec, 1) : "–")),
  Alerts: (e) => number(e.alerts),
  Wait: (e) => `${isLate(e) ? "✕ " : ""}${e.published ? waitText(e) : "waiting"}`,
};

const describe = (e) => `Exposure ${e.exposureId}: ${count(e.alerts, "alert")}, ${waitText(e)}`;

function draw(picture, width, exposures, ifNone) {
  picture
    .attr("height", HEIGHT)
    .attr("aria-label", "Each exposure's wait, and its count of alerts");
  if (exposures.length === 0) {
    addLabel(picture, width / 2, HEIGHT / 2, ifNone, "middle");
    return;
  }
  const right = width - RIGHT;
  const x = d3
    .scaleBand(
      exposures.map((e) => e.exposureId),
      [LEFT, right],
    )
    .padding(0.2);
  const longest = Math.max(2 * PROMISE_SECONDS, 1.5 * (d3.max(exposures, waitOf) ?? 0));
  const y = d3.scaleLog([LEAST_SECONDS, longest], [BOTTOM, TOP]).clamp(true);
  const load = d3
    .scaleLinear([0, d3.max(exposures, (e) => e.alerts) || 1], [BOTTOM, BOTTOM - 70])
    .nice(2);
  const every = Math.ceil(exposures.length / (width / 100));
  const named = x.domain().filter((_, i) => i % every === every >> 1);
  addAxis(picture, d3.axisBottom(x).tickValues(named), 0, BOTTOM);
  const decades = d3.axisLeft(y).tickValues([0.01, 0.1, 1, 10, PROMISE_SECONDS]);
  addAxis(picture, decades.tickFormat((s) => `${s} s`).tickSize(LEFT - right), LEFT, 0);
  addAxis(picture, d3.axisRight(load).ticks(2).tickFormat(d3.format("~s")).tickSize(0), right, 0);
  picture
    .append("path")
    .attr("class", "limit-line")
    .attr("d", `M${LEFT},${y(PROMISE_SECONDS)}H${right}`);
  const thickness = Math.min(24, x.bandwidth());
  const middle = (e) => x(e.exposureId) + x.bandwidth() / 2;
  addMarks(picture, "rect", exposures, describe)
    .attr("class", "load")
    .attr("x", (e) => middle(e) - thickness / 2)
    .attr("width", thickness)
    .attr("y", (e) => load(e.alerts))
    .attr("height", (e) => BOTTOM - load(e.alerts));
  addMarks(
    picture,
    "circle",
    exposures.filter((e) => waitOf(e) !== null),
    describe,
  )
    .attr("class", (e) => `mark ${isLate(e) ? "bad" : "timely"}${e.published ? "" : " open"}`)
    .attr("cx", middle)
    .attr("cy", (e) => y(Math.max(LEAST_SECONDS, waitOf(e))))
    .attr("r", (e) => (isLate(e) ? 5 : Math.min(3, 0.8 + x.step() / 3)));
}

/** The table has the late exposures first, and then the newest. */
export function showWaits(exposures, ifNone = "No exposure has been saved") {
  chart(byId("waits"), (picture, width) => draw(picture, width, exposures, ifNone));
  const listed = d3
    .sort(
      exposures,
      (e) => !isLate(e),
      (e) => -e.exposureId,
    )
    .slice(0, LISTED);
  fillTable(byId("exposures"), COLUMNS, listed, (e) => ({
    "data-key": e.exposureId,
    class: `${isLate(e) ? "bad" : ""} ${e.withdrawn?.chips === null ? "withdrawn" : ""}`,
  }));
  showReasons(byId("night-withdrawn"), exposures);
}
