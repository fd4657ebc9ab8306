// A view is opened for each address. One that follows the survey is also refreshed with each status.

import { address, go, linkTo, linkWith } from "./address.js";
import { isPassing, messageOf } from "./api.js";
import { byId, showMessage } from "./dom.js";
import { checkHealth, servesReads } from "./health.js";
import { moveInTable } from "./keys.js";
import { nearView } from "./near.js";
import { nightView, showFigures } from "./night.js";
import { objectView } from "./object.js";
import { readOrders } from "./orders.js";
import { outburstsView } from "./outbursts.js";
import { changeEntry, returnTo } from "./place.js";
import { queryView } from "./query.js";
import { checkSurvey } from "./survey.js";
import { showTabTitle } from "./title.js";

const POLL_MS = 1000;
const VIEWS = new Map(
  Object.entries({
    night: nightView,
    outbursts: outburstsView,
    objects: queryView,
    near: nearView,
    object: objectView,
  }),
);

let visit = null;
let status = null;
let isReadingOrders = false;

/** Runs one task of a visit at a time, and shows its failure unless the reader has moved on. */
async function run(own, task) {
  own.busy = true;
  let message = "";
  try {
    await task(own.stop.signal);
  } catch (error) {
    message = messageOf(error);
  }
  own.busy = false;
  if (own === visit) {
    showMessage(byId("failure"), message);
    showTabTitle();
  }
}

/** A view that could not be opened for want of an answer is opened again once the node answers. */
function open(own, isAgain) {
  own.mustReopen = false;
  return run(own, async (signal) => {
    try {
      await own.view.open(address(), isAgain, signal);
      own.isOpen = true;
    } catch (error) {
      own.mustReopen = isPassing(error);
      throw error;
    }
  });
}

function refresh() {
  showFigures(status);
  if (!status || visit.busy || document.hidden) {
    return;
  }
  if (visit.mustReopen) {
    open(visit, true);
  } else if (servesReads(status) && visit.isOpen && visit.view.refresh) {
    run(visit, (signal) => visit.view.refresh(status, signal));
  }
}

async function navigate(event) {
  const place = changeEntry();
  const wanted = address();
  const name = VIEWS.has(wanted.view) ? wanted.view : "night";
  const view = VIEWS.get(name);
  visit?.stop.abort();
  if (view !== visit?.view) {
    visit?.view.close?.();
    scrollTo(0, 0);
  }
  const own = { view, stop: new AbortController(), busy: false, isOpen: false, mustReopen: false };
  visit = own;
  for (const each of VIEWS.keys()) {
    byId(each).hidden = each !== name;
    document.querySelector(`nav [href="#${each}"]`)?.setAttribute("aria-current", each === name);
  }
  for (const control of byId(name).querySelectorAll("select[data-option]")) {
    control.value = wanted.options[control.dataset.option] ?? "";
  }
  await open(own, event?.detail === "again");
  if (place && own === visit) {
    returnTo(place, byId(name));
  }
  refresh();
}

/** After a failure, the next status brings another try. */
async function checkOrders() {
  if (!isReadingOrders && servesReads(status)) {
    isReadingOrders = true;
    await readOrders(undefined, status).catch(() => {});
    isReadingOrders = false;
  }
}

/** A hidden tab asks for the status too, so that its title can warn. */
async function poll() {
  await checkHealth((heard) => {
    status = heard;
    if (status && !document.hidden) {
      checkSurvey(status);
      checkOrders();
    }
    refresh();
  });
  setTimeout(poll, POLL_MS);
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = byId("search-text").value.trim();
  const id = text.match(/^(?:object )?(\d+)$/i)?.[1];
  const { view, options } = address();
  go(id ? linkTo("object", id) : linkTo("near", text, view === "near" ? options : {}));
});
addEventListener("change", ({ target }) => {
  const { option } = target.dataset;
  if (option && target.checkValidity()) {
    // A date and a span are two ways to choose the exposures, so either clears the other.
    go(linkWith({ date: "", span: "", [option]: target.value }));
  }
});
addEventListener("keydown", moveInTable);
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", refresh);
navigate();
poll();
