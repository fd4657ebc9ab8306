import { address, go, linkTo, linkWith } from "./address.js";
import { getJson, isPassing } from "./api.js";
import { chart } from "./chart.js";
import { inDegrees, inSexagesimal } from "./coordinates.js";
import { allDigitsOf, cellOf, declaredIn } from "./declared.js";
import { byId, figures, fillTable, html, minor, patch, showMessage, spare } from "./dom.js";
import { BANDS, band, brightness, count, magErrOf, magnitude, magOf, number } from "./format.js";
import { drawLightCurve, spanOf } from "./lightcurve.js";
import { ordersEdition, readOrders, recentExposure, withdrawnAfter, withOrders } from "./orders.js";
import { FIRST_MJD, LAST_MJD, momentOf, nightDateOf } from "./time.js";
import { exposureOf, firstPrimary, lastPrimary } from "./twins.js";
import { countWithdrawn, newest, showReasons, withdrawnMark } from "./withdrawn.js";

const LISTED = 2000;
const NOT_FOUND = 404;

/** Where each button puts the ends of the span of time, as shares of the present one. */
const ZOOMS = {
  earlier: [-0.5, 0.5],
  in: [0.25, 0.75],
  out: [-0.5, 1.5],
  later: [0.5, 1.5],
  all: [],
};

const withinTimes = (mjd) => Math.max(FIRST_MJD, Math.min(LAST_MJD, mjd));

const isLimit = (point) => "limitFlux" in point;

const POINT_COLUMNS = {
  "Time (TAI)": (p) =>
    isLimit(p)
      ? momentOf(p.mjd)
      : html("a", { href: linkWith({ alert: p.detectionId }) }, momentOf(p.mjd)),
  MJD: minor((p) => p.mjd.toFixed(5)),
  Band: (p) => band(p.band),
  "Flux (nJy)": (p) => (isLimit(p) ? `< ${number(p.limitFlux)}` : number(p.flux)),
  "± nJy": minor((p) => number(p.fluxErr)),
  Mag: (p) => (isLimit(p) ? `> ${number(magOf(p.limitFlux), 2)}` : magnitude(p.flux)),
  "± mag": minor((p) => number(magErrOf(p), 2)),
  Position: spare((p) => (isLimit(p) ? "" : inDegrees(p))),
  Flags: minor((p) => `${p.flags ?? ""}`),
};

const scoresOf = (a) => ({
  "Real, not an artefact": number(a.score, 2),
  "Slow outburst": number(a.outburst, 2),
  "Match confidence": number(a.matchConfidence, 2),
  "From the anchor": `${number(a.separationArcsec, 2)}″`,
  "Nights seen": number(a.nNights),
  "Days since the previous": number(a.daysSincePrevious, 1),
  "Rise (mag a day)": number(a.riseRate, 3),
  "Rise in 30 days (nJy)": number(a.rise30),
  "Rise in 180 days (nJy)": number(a.rise180),
  "Mean before (nJy)": number(a.baselineFlux),
  "Peak (nJy)": number(a.peakFlux),
  "Last limit before": a.lastLimitMjd
    ? `${a.lastLimitBand} > ${number(magOf(a.lastLimitFlux), 2)}, ${nightDateOf(a.lastLimitMjd)}`
    : "–",
});

const fieldsOf = (alert) => [
  ...Object.entries(scoresOf(alert)),
  ...declaredIn([alert.detection]).map((name) => [name, allDigitsOf(name, alert.detection)]),
];

/** What was last fetched, so that choosing a band or a scale asks the node nothing. */
let shown = { id: null };

/** An id that no object has may be an alert's, since both are just digits. */
async function fetchObject(id, signal) {
  const path = (kind) => `v1/${kind}/${encodeURIComponent(id)}`;
  try {
    return await getJson(path("objects"), {}, signal);
  } catch (error) {
    const alert =
      error.status === NOT_FOUND &&
      (await getJson(path("alerts"), {}, signal).catch((other) =>
        Promise.reject(isPassing(other) ? other : error),
      ));
    if (alert && alert.objectId !== id) {
      location.replace(linkTo("object", alert.objectId, { alert: id }));
    }
    throw error;
  }
}

function showSummary({ objectId, detections, limits, ...anchor }, latest) {
  const file = (name, format = name.toLowerCase()) =>
    html(
      "a",
      {
        href: `v1/objects/${objectId}?format=${format}&limits=true`,
        download: `${objectId}.${format}`,
      },
      `↓ ${name}`,
    );
  const neighbours = html("a", { href: linkTo("near", inDegrees(anchor)) }, "Neighbours");
  patch(
    byId("object-links"),
    neighbours,
    ["CSV", "VOTable", "JSON"].map((name) => file(name)),
  );
  const seen = (d) =>
    d ? [nightDateOf(d.mjd), html("span", {}, brightness(d), `, MJD ${d.mjd.toFixed(2)}`)] : "–";
  const withdrawn = countWithdrawn(detections);
  const values = {
    "Position (ICRS)": [inSexagesimal(anchor), inDegrees(anchor)],
    Detections: [
      number(detections.length - withdrawn),
      `and ${count(limits.length, "upper limit")}${withdrawn ? `; ${number(withdrawn)} withdrawn` : ""}`,
    ],
    "First night": seen(firstPrimary(detections)),
    "Last night": seen(lastPrimary(detections)),
    "Latest scores":
      withdrawn < detections.length
        ? [`outburst ${number(latest.outburst, 2)}`, `real ${number(latest.score, 2)}`]
        : "–",
  };
  patch(byId("summary"), figures(values));
}

/** A download is a look-up, and so heeds an order only once a later exposure is published. */
function showUnmarked({ unmarked }) {
  const exposures = `${unmarked.length > 1 ? "exposures" : "exposure"} ${unmarked.join(", ")}`;
  showMessage(
    byId("object-orders"),
    unmarked.length > 0
      ? `The downloads do not show the withdrawal of ${exposures} until another exposure is published.`
      : "",
  );
}

function showCurve({ detections, limits }, { hide = "", scale, from, until }) {
  const present = new Set([...detections, ...limits].map((point) => point.band));
  const button = (letter) =>
    html(
      "button",
      {
        type: "button",
        class: `band-${letter}`,
        value: letter,
        "aria-pressed": !hide.includes(letter),
      },
      letter,
    );
  patch(byId("bands"), BANDS.filter((letter) => present.has(letter)).map(button));
  const wanted = (points) => points.filter((point) => !hide.includes(point.band));
  const times = [from, until].map(withinTimes);
  const curve = {
    detections: wanted(detections),
    limits: wanted(limits),
    scale: scale === "mag" ? "mag" : "flux",
    times: times[0] < times[1] ? times : null,
    zoom: ([first, last]) =>
      (first || from) && go(linkWith({ from: first?.toFixed(5), until: last?.toFixed(5) })),
  };
  byId("zoom").onclick = ({ target }) => {
    const [first, last] = spanOf(curve);
    if (ZOOMS[target.value]) {
      curve.zoom(ZOOMS[target.value].map(d3.interpolateNumber(first, last)).map(withinTimes));
    }
  };
  chart(byId("curve"), (picture, width) => drawLightCurve(picture, width, curve));
}

function showPoints({ detections, limits }, alert) {
  const points = d3.sort([...detections, ...limits], (point) => -point.mjd);
  const note = `${points.length > LISTED ? `the last ${number(LISTED)}; ` : ""}a fading's magnitude is in brackets`;
  patch(byId("points-note"), note);
  const declared = declaredIn(detections).map((name) => [name, minor(cellOf(name))]);
  const columns = [...Object.entries(POINT_COLUMNS), ...declared];
  fillTable(byId("points"), columns, points.slice(0, LISTED), (point) =>
    isLimit(point)
      ? { "data-key": `limit ${point.exposureId}`, class: "quiet" }
      : {
          "data-key": point.detectionId,
          class: `${point.detectionId === alert?.alertId ? "chosen" : ""} ${point.withdrawn ? "withdrawn" : ""}`,
          ...(point.withdrawn ? { title: "withdrawn" } : {}),
        },
  );
}

function showAlert(alert, wantedId, { detections }) {
  const isWithdrawn = detections.some((d) => d.withdrawn && d.detectionId === alert?.alertId);
  const whole = (id) => html("small", {}, html("a", { href: `v1/alerts/${id}` }, id));
  patch(
    byId("alert-title"),
    alert
      ? [`Alert of ${momentOf(alert.detection.mjd)}`, whole(alert.alertId)]
      : `This object has no alert ${wantedId}`,
    isWithdrawn ? withdrawnMark() : [],
  );
  const columns = { Field: ([name]) => name, Value: ([, value]) => value };
  fillTable(byId("scores"), columns, alert ? fieldsOf(alert) : [], ([name]) => ({
    "data-key": name,
  }));
}

const has = ({ detections }, alertId) => detections.some((d) => d.detectionId === alertId);
const sizeOf = ({ detections, limits, unmarked }) =>
  `${detections.length} ${limits.length} ${countWithdrawn(detections)} ${unmarked}`;

/** An alert never changes, so those in hand are not asked for. */
const alertOf = (id, signal) =>
  [shown.latest, shown.alert].find((alert) => alert?.alertId === id) ??
  getJson(`v1/alerts/${encodeURIComponent(id)}`, {}, signal);

async function load(id, signal) {
  await readOrders(signal);
  const edition = ordersEdition();
  const { detections: sent, limits = [], ...rest } = await fetchObject(id, signal);
  const detections = withOrders(d3.sort(sent, (d) => d.mjd));
  // A limit does not name its chip, so only the node can drop one of a partly withdrawn exposure.
  const doubted = limits.map((limit) => recentExposure(limit.exposureId)).filter(Boolean);
  const dropped = doubted.filter((it) => it.withdrawn?.chips === null).map((it) => it.exposureId);
  const kept = limits.filter((limit) => !dropped.includes(limit.exposureId));
  const latest = await alertOf((lastPrimary(detections) ?? detections.at(-1)).detectionId, signal);
  const exposureIds = [
    ...detections.filter((d) => d.withdrawn).map((d) => Number(exposureOf(d))),
    ...doubted.map((exposure) => exposure.exposureId),
  ];
  const withdrawn = await Promise.all(
    newest(exposureIds).map((exposureId) => getJson(`v1/exposures/${exposureId}`, {}, signal)),
  );
  const unmarked = withdrawnAfter(rest.asOf)
    .map((exposure) => exposure.exposureId)
    .filter((exposureId) => exposureIds.includes(exposureId));
  const object = { ...rest, limits: kept, detections, unmarked };
  return { id, object, latest, withdrawn, edition };
}

async function choose(loaded, { alert: wanted }, signal) {
  const id = wanted || loaded.latest.alertId;
  const isLatest = id === loaded.latest.alertId;
  const alert = isLatest
    ? loaded.latest
    : has(loaded.object, id)
      ? await alertOf(id, signal)
      : null;
  signal.throwIfAborted();
  shown = { ...loaded, alert };
  const age = html("small", {}, `up to exposure ${loaded.object.asOf}`);
  patch(byId("object-title"), `Object ${loaded.object.objectId} `, age);
}

function show(options) {
  const { object, latest, alert, withdrawn } = shown;
  byId("object").hidden = false;
  showSummary(object, latest);
  showUnmarked(object);
  showCurve(object, options);
  showReasons(byId("object-withdrawn"), withdrawn);
  showPoints(object, alert);
  showAlert(alert, options.alert, object);
}

export const objectView = {
  async open({ subject, options }, isAgain, signal) {
    const isInHand =
      !isAgain && shown.id === subject && (!options.alert || has(shown.object, options.alert));
    byId("object").hidden = !isInHand;
    await choose(isInHand ? shown : await load(subject, signal), options, signal);
    show(options);
  },

  /** Most exposures are of other fields, and drawing again would end a drag for nothing. */
  async refresh(status, signal) {
    const { id, object, edition } = shown;
    if (status.lastPublished > object.asOf || edition !== ordersEdition()) {
      const { options } = address();
      await choose(await load(id, signal), options, signal);
      if (sizeOf(shown.object) !== sizeOf(object) || shown.edition !== edition) {
        show(options);
      }
    }
  },

  close() {
    shown = { id: null };
  },
};

byId("bands").addEventListener("click", ({ target }) => {
  const hide = address().options.hide ?? "";
  if (target.value) {
    go(
      linkWith({
        hide: hide.includes(target.value) ? hide.replace(target.value, "") : hide + target.value,
      }),
    );
  }
});
