import { getJson } from "./api.js";
import { byId, figures, number, seconds } from "./dom.js";
import { feedExposures } from "./feed.js";
import { showHealth, showVerdict } from "./health.js";
import { showSky } from "./sky.js";
import { showWaits } from "./waits.js";

const NIGHT_DAYS = 0.5;
const MOST_EXPOSURES = 2000;

let exposures = [];
let shown = "";
let span = "";

/** Published exposures never change, so only those after them are fetched again. */
async function update(lastSaved) {
  const wanted = byId("span").value;
  const kept = wanted === span ? exposures.filter((exposure) => exposure.published) : [];
  const fromMjd = wanted === "night" ? (await getJson(`/v1/exposures/${lastSaved}`)).mjd - NIGHT_DAYS : 0;
  let from = Math.max((kept.at(-1)?.exposureId ?? 0) + 1, wanted === "night" ? 1 : lastSaved - MOST_EXPOSURES + 1);
  while (from !== null) {
    const page = await getJson("/v1/exposures", { from, fromMjd, limit: 1000 });
    kept.push(...page.exposures);
    from = page.next;
  }
  exposures = kept.filter((exposure) => exposure.mjd >= fromMjd).slice(-MOST_EXPOSURES);
  span = wanted;
}

function showFigures(status) {
  const waits = exposures.flatMap((exposure) => exposure.waitSeconds ?? []).sort((a, b) => a - b);
  byId("figures").replaceChildren(
    ...figures({
      "Last saved": `${status.lastSaved}`,
      "Last published": `${status.lastPublished}`,
      Backlog: number(status.backlog),
      "Exposures shown": number(exposures.length),
      "Their alerts": number(exposures.reduce((sum, exposure) => sum + exposure.alerts, 0)),
      "Median wait": seconds(waits[waits.length >> 1]),
      "Worst wait": seconds(waits.at(-1)),
    }),
  );
}

export async function refreshNight() {
  try {
    const status = await getJson("/v1/status");
    showHealth(status);
    const state = `${status.lastSaved} ${status.lastPublished} ${byId("span").value}`;
    if (state !== shown) {
      if (status.lastSaved > 0) {
        await update(status.lastSaved);
      }
      showFigures(status);
      showWaits(exposures);
      showSky(exposures);
      shown = state;
    }
    if (!byId("night").hidden) {
      feedExposures(exposures);
    }
  } catch (error) {
    if (error.body?.nodes) {
      showHealth(error.body);
    } else {
      showVerdict("no answer from this node", "bad", error.message);
    }
  }
}
