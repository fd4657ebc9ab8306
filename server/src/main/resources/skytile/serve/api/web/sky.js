import { addLabel, addMarks, chart } from "./chart.js";
import { byId } from "./dom.js";
import { count, number } from "./format.js";

const GALACTIC_POLE = [192.85948, 27.12825];
const LEAST_RADIUS = 3.5;
const LEGEND = { height: 26, steps: 12, step: 8 };

function hammer(longitude, latitude) {
  const [x, y] = d3.geoAzimuthalEqualAreaRaw(longitude / 2, latitude);
  return [2 * x, y];
}

const colour = (share) => d3.interpolateViridis(0.3 + 0.7 * share);

/** Visits to within a degree of each other are one field. */
const fieldsOf = (exposures) =>
  d3
    .groups(
      exposures,
      ({ footprint }) => `${Math.round(footprint.ra) % 360} ${Math.round(footprint.dec)}`,
    )
    .map(([, visits]) => ({
      ...visits[0].footprint,
      visits: visits.length,
      alerts: d3.sum(visits, (e) => e.alerts),
    }))
    .sort((a, b) => a.alerts - b.alerts);

const describe = (f) =>
  `RA ${number(f.ra, 1)}, Dec ${number(f.dec, 1)}: ${count(f.alerts, "alert")} in ${count(f.visits, "exposure")}`;

function addLegend(picture, right, bottom, [least, most]) {
  const short = d3.format(".3~s");
  const left = right - 44 - LEGEND.steps * LEGEND.step;
  addLabel(picture, left - 6, bottom, `alerts in a field: ${short(least)}`, "end");
  addLabel(picture, right - 38, bottom, short(most));
  addMarks(picture, "rect", d3.range(LEGEND.steps), "")
    .attr("x", (i) => left + i * LEGEND.step)
    .attr("y", bottom - 9)
    .attr("width", LEGEND.step + 0.5)
    .attr("height", 10)
    .attr("fill", (i) => colour(i / (LEGEND.steps - 1)));
}

/** RA 180 is in the middle, and east is to the left. */
function draw(picture, width, exposures) {
  const height = Math.min(width / 2, 340);
  picture
    .attr("height", height + LEGEND.height)
    .attr("aria-label", "The sky, with each field coloured by its alerts");
  const sphere = { type: "Sphere" };
  const project = d3
    .geoProjection(hammer)
    .rotate([-180, 0])
    .reflectX(true)
    .fitExtent(
      [
        [2, 2],
        [width - 2, height - 2],
      ],
      sphere,
    );
  const plane = d3.geoCircle().center(GALACTIC_POLE).radius(90)().coordinates[0];
  const shapes = {
    globe: sphere,
    grid: d3.geoGraticule().stepMinor([30, 30])(),
    plane: { type: "LineString", coordinates: plane },
  };
  for (const [kind, shape] of Object.entries(shapes)) {
    picture.append("path").attr("class", kind).attr("d", d3.geoPath(project)(shape));
  }
  for (const hours of [4, 8, 12, 16, 20]) {
    addLabel(picture, ...project([15 * hours - 1, 1]), `${hours}h`);
  }
  for (const dec of [-60, -30, 30, 60]) {
    addLabel(picture, ...project([179, dec + 1]), d3.format("+")(dec).concat("°"));
  }
  const fields = fieldsOf(exposures);
  if (fields.length === 0) {
    return;
  }
  const range = d3.extent(fields, (field) => field.alerts);
  const share = d3.scaleLog(range, [0, 1]);
  const place = (marks, margin) =>
    marks
      .attr("transform", (f) => `translate(${project([f.ra, f.dec])})`)
      .attr(
        "r",
        (f) =>
          margin +
          Math.max(LEAST_RADIUS, (Math.min(f.radiusDeg, 10) * Math.PI * project.scale()) / 180),
      );
  place(addMarks(picture, "circle", fields, describe), 0)
    .attr("class", "field")
    .attr("fill", (field) => colour(share(field.alerts)));
  place(addMarks(picture, "circle", [exposures.at(-1).footprint], "The latest exposure"), 3).attr(
    "class",
    "latest",
  );
  addLegend(picture, width, height + LEGEND.height - 4, range);
}

export function showSky(exposures) {
  const placed = exposures.filter((exposure) => exposure.alerts > 0);
  chart(byId("sky"), (picture, width) => draw(picture, width, placed));
}
