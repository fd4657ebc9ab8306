import { addAxis, addLabel, addMarks } from "./chart.js";
import { fluxOf, magErrOf, magOf, number } from "./format.js";
import { dateOf, momentOf } from "./time.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [46, 36, 24, 44];
const SMALL = { width: 240, height: 44, margin: 4 };
const LEAST_LABEL_GAP = 18;

/** How each scale places a detection, its error and a limit. */
const SCALES = {
  flux: { of: (flux) => flux ?? Number.NaN, errorOf: (d) => Math.abs(d.fluxErr), also: [0] },
  mag: { of: magOf, errorOf: (d) => Math.min(1, magErrOf(d)) || 0, also: [] },
};

const describeDetection = (d) =>
  `${d.band}, ${momentOf(d.mjd)}: ${number(d.flux)} ± ${number(d.fluxErr)} nJy, magnitude ${number(magOf(d.flux), 2)}${d.withdrawn ? ", withdrawn" : ""}`;
const describeLimit = (l) =>
  `${l.band}, ${momentOf(l.mjd)}: under ${number(l.limitFlux)} nJy, fainter than ${number(magOf(l.limitFlux), 2)}`;

/** The span of some values, with a margin, and never empty. */
function padded(values) {
  const [low = 0, high = 0] = d3.extent(values);
  const margin = (high - low) * 0.04 || 1;
  return [low - margin, high + margin];
}

/** Round magnitudes for the other side of a scale of fluxes, from the top down while they fit. */
function magnitudeTicks(y) {
  const [zero, top] = [y(0), y.domain()[1]];
  const ticks = [];
  for (
    let mag = Math.ceil(2 * magOf(top)) / 2;
    top > 0 && zero - y(fluxOf(mag)) > LEAST_LABEL_GAP / 2;
    mag += 0.5
  ) {
    if (ticks.length === 0 || y(fluxOf(mag)) - y(ticks.at(-1)) > LEAST_LABEL_GAP) {
      ticks.push(fluxOf(mag));
    }
  }
  return ticks;
}

/** One label gives no scale. Finer ones might overlap, so only their ends are taken. */
function timeTicks(x, wanted) {
  let count = wanted;
  while (x.ticks(count).length < 2 && count < 4 * wanted) {
    count += 1;
  }
  const ticks = x.ticks(count);
  return { ticks: count > wanted ? d3.extent(ticks) : ticks, format: x.tickFormat(count, "f") };
}

function addAxes(picture, x, y, scale) {
  const [[left, right], [bottom, top]] = [x.range(), y.range()];
  const times = timeTicks(x, Math.max(2, Math.floor((right - left) / 110)));
  addAxis(
    picture,
    d3
      .axisBottom(x)
      .tickValues(times.ticks)
      .tickFormat(times.format)
      .tickSize(top - bottom),
    0,
    bottom,
  );
  for (const mjd of times.ticks) {
    addLabel(picture, x(mjd), bottom + 32, dateOf(mjd), "middle");
  }
  if (scale === "mag") {
    addAxis(
      picture,
      d3
        .axisLeft(y)
        .ticks(6)
        .tickSize(left - right),
      left,
      0,
    );
    addLabel(picture, 0, 12, "AB magnitude of the difference, by MJD (TAI)");
  } else {
    addAxis(
      picture,
      d3
        .axisLeft(y)
        .ticks(6)
        .tickFormat(d3.format(".4~s"))
        .tickSize(left - right),
      left,
      0,
    );
    const mags = d3.axisRight(y).tickValues(magnitudeTicks(y));
    addAxis(picture, mags.tickFormat((flux) => magOf(flux).toFixed(1)).tickSize(3), right, 0);
    addLabel(picture, 0, 12, "difference flux (nJy), by MJD (TAI)");
    addLabel(picture, right + RIGHT, 12, "mag", "end");
  }
}

/** Times is the span to show, if not all. */
export const spanOf = ({ detections, limits, times }) =>
  times ?? padded([...detections, ...limits].map((point) => point.mjd));

/** A drag calls zoom with a span, and a double click with none. */
export function drawLightCurve(picture, width, { detections, limits, scale, times, zoom }) {
  const height = width < 600 ? 320 : 400;
  picture.attr("height", height).attr("aria-label", "The light curve, by band");
  const { of, errorOf, also } = SCALES[scale];
  const span = spanOf({ detections, limits, times });
  const fits = (point, flux) =>
    point.mjd >= span[0] && point.mjd <= span[1] && Number.isFinite(of(flux));
  const points = detections.filter((d) => fits(d, d.flux));
  const bounds = limits.filter((l) => fits(l, l.limitFlux));
  const values = padded([
    ...also,
    ...points.flatMap((d) => [of(d.flux) - errorOf(d), of(d.flux) + errorOf(d)]),
    ...bounds.map((l) => of(l.limitFlux)),
  ]);
  const x = d3.scaleLinear(span, [LEFT, width - RIGHT]);
  const y = d3.scaleLinear(scale === "mag" ? values.reverse() : values, [height - BOTTOM, TOP]);
  addAxes(picture, x, y, scale);
  const brush = d3
    .brushX()
    .extent([
      [LEFT, TOP],
      [width - RIGHT, height - BOTTOM],
    ])
    .touchable(false)
    .on("end", ({ selection }) => selection && zoom(selection.map(x.invert)));
  picture
    .on("dblclick", () => zoom([]))
    .append("g")
    .call(brush);
  addMarks(picture, "path", bounds, describeLimit)
    .attr("class", (l) => `mark open upper-limit band-${l.band}`)
    .attr("d", d3.symbol(d3.symbolTriangle, 30))
    .attr("transform", (l) => `translate(${x(l.mjd)},${y(of(l.limitFlux))}) rotate(180)`);
  const [kept, withdrawn] = [false, true].map((is) => points.filter((d) => !!d.withdrawn === is));
  addMarks(picture, "path", withdrawn, describeDetection)
    .attr("class", (d) => `mark withdrawn band-${d.band}`)
    .attr("d", (d) => `M${x(d.mjd) - 4},${y(of(d.flux)) - 4}l8,8m0,-8l-8,8`);
  const marks = addMarks(picture, "g", kept, describeDetection)
    .attr("class", (d) => `mark band-${d.band}${d.flux < 0 ? " open" : ""}`)
    .attr("transform", (d) => `translate(${x(d.mjd)},0)`);
  marks
    .append("line")
    .attr("y1", (d) => y(of(d.flux) - errorOf(d)))
    .attr("y2", (d) => y(of(d.flux) + errorOf(d)));
  marks
    .append("circle")
    .attr("cy", (d) => y(of(d.flux)))
    .attr("r", 3);
}

/** Flux against time with no axes, for a row of a table: one path for each band. */
export function smallLightCurve(detections) {
  const { width, height, margin } = SMALL;
  const points = detections.filter((d) => Number.isFinite(d.flux) && !d.withdrawn);
  const x = d3.scaleLinear(
    d3.extent(points, (d) => d.mjd),
    [margin, width - margin],
  );
  const y = d3.scaleLinear(d3.extent([0, ...points.map((d) => d.flux)]), [height - margin, margin]);
  const picture = d3
    .create("svg")
    .attr("class", "small-curve")
    .attr("role", "img")
    .attr("aria-label", "Flux against time")
    .attr("viewBox", [0, 0, width, height])
    .attr("preserveAspectRatio", "none");
  picture
    .append("path")
    .attr("class", "grid")
    .attr("d", `M0,${y(0)}H${width}`);
  addMarks(
    picture,
    "path",
    d3.groups(points, (d) => d.band),
    ([letter]) => letter,
  )
    .attr("class", ([letter]) => `dots band-${letter}`)
    .attr("d", ([, some]) =>
      some.map((d) => `M${x(d.mjd).toFixed(1)},${y(d.flux).toFixed(1)}h0`).join(""),
    );
  return picture.node();
}
