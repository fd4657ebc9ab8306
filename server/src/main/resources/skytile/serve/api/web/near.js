import { getJson, lightCurves } from "./api.js";
import { inDegrees, inSexagesimal, parsePosition } from "./coordinates.js";
import { byId, fillTable, html, minor, patch } from "./dom.js";
import { brightness, count, detectionCount, number, objectLink } from "./format.js";
import { smallLightCurve } from "./lightcurve.js";
import { ordersEdition, readOrders, withOrders } from "./orders.js";
import { nightDateOf } from "./time.js";
import { firstPrimary, lastPrimary } from "./twins.js";

const USUAL_ARCSEC = 60;
const LISTED = 100;
const MOST_OBJECTS = 10_000;

const COLUMNS = {
  Object: (o) => [objectLink(o), html("small", {}, inSexagesimal(o))],
  Distance: (o) => `${number(o.separationArcsec, 2)}″`,
  Detections: (o) => detectionCount(o.curve),
  "First, last night": minor((o) =>
    [o.first, o.last].map((d) => html("div", {}, d ? nightDateOf(d.mjd) : "–")),
  ),
  "Last mag": minor((o) => brightness(o.last)),
  "Light curve": minor((o) => smallLightCurve(o.curve)),
};

/** Pages come by id and not by distance, so the nearest are known only once all have come. */
async function objectsIn(cone, signal) {
  const objects = [];
  const query = { ...cone, columns: "objectId,ra,dec,separationArcsec", limit: MOST_OBJECTS };
  for (let place = {}; place.next !== null; ) {
    const page = await getJson("v1/objects", { ...query, ...place }, signal);
    objects.push(...page.objects);
    place = { next: page.next };
    if (objects.length > MOST_OBJECTS) {
      throw new Error(
        `Over ${number(MOST_OBJECTS)} objects are within ${cone.radius}″. Choose a smaller radius.`,
      );
    }
  }
  return d3.sort(objects, (object) => object.separationArcsec);
}

/** The objects that were found, and the orders that they were last drawn with. */
let shown = { objects: [] };

function show(objects) {
  shown = { objects, edition: ordersEdition() };
  const rows = objects.map((object) => {
    const curve = withOrders(object.curve);
    return { ...object, curve, first: firstPrimary(curve), last: lastPrimary(curve) };
  });
  fillTable(byId("found"), COLUMNS, rows, (object) => ({ "data-key": object.objectId }));
}

export const nearView = {
  async open({ subject, options }, isAgain, signal) {
    if (!isAgain) {
      byId("search-text").value = subject;
    }
    byId("near").hidden = true;
    const position = parsePosition(subject);
    byId("near").hidden = false;
    patch(byId("near-note"), "Objects");
    patch(byId("found"));
    const radius = options.radius ?? USUAL_ARCSEC;
    patch(
      byId("near-title"),
      `${inSexagesimal(position)} `,
      html("small", {}, inDegrees(position)),
    );
    await readOrders(signal);
    const all = await objectsIn({ ...position, radius }, signal);
    const nearest = all.slice(0, LISTED);
    const curves = await lightCurves(
      nearest.map((object) => object.objectId),
      signal,
    );
    const order = all.length > LISTED ? `the nearest ${LISTED}` : "nearest first";
    patch(
      byId("near-note"),
      `${count(all.length, "object")} within ${radius}″`,
      html("small", {}, `${order}, as of ${new Date().toLocaleString()}`),
    );
    show(nearest.map((object) => ({ ...object, curve: curves.get(object.objectId) })));
  },

  refresh() {
    if (shown.edition !== ordersEdition()) {
      show(shown.objects);
    }
  },
};
