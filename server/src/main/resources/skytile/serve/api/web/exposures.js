import { getJson } from "./api.js";
import { FIRST_NIGHT, LAST_NIGHT, nightOf, nightStart } from "./time.js";

const LONGEST_PAGE = 5000;
const NOT_FOUND = 404;

const getPage = (query) => getJson("v1/exposures", query);

export const exposureOrNull = (id) =>
  getJson(`v1/exposures/${id}`).catch((error) =>
    error.status === NOT_FOUND ? null : Promise.reject(error),
  );

/** Every saved exposure that the query selects, from all its pages. */
export async function allExposures(query) {
  let page = await getPage(query);
  const exposures = [...page.exposures];
  while (page.next !== null) {
    page = await getPage({ ...query, next: page.next });
    exposures.push(...page.exposures);
  }
  return exposures;
}

/**
 * The last so many exposures, which are fewer than a page. Ids have gaps, so this searches for an id
 * that has enough after it, but no more than a page.
 */
export async function lastExposures(count, lastId, pageOf = getPage) {
  let [tooMany, tooFew] = [0, lastId + 1];
  for (let reach = count; ; reach *= 4) {
    const from = Math.max(tooFew - reach, Math.ceil((tooMany + tooFew) / 2));
    const { exposures, next } = await pageOf({ from, limit: LONGEST_PAGE });
    const wanted = exposures.filter((exposure) => exposure.exposureId <= lastId);
    if (next !== null && exposures.at(-1).exposureId < lastId) {
      tooMany = from;
    } else if (wanted.length >= count || from <= tooMany + 1) {
      return wanted.slice(-count);
    } else {
      tooFew = from;
    }
  }
}

export const timesOf = (first, last) => ({
  fromMjd: nightStart(first),
  untilMjd: nightStart(last + 1),
});

/** The latest night with an exposure, given any that has one. Ids need not follow the times. */
export async function latestNight(known) {
  let [latest, high] = [known, LAST_NIGHT];
  let first = latest + 1;
  while (latest < high) {
    const [one] = (await getPage({ fromMjd: nightStart(first), limit: 1 })).exposures;
    if (one) {
      latest = Math.max(first, nightOf(one.mjd));
    } else {
      high = first - 1;
    }
    first = Math.ceil((latest + high) / 2);
  }
  return latest;
}

/** The nearest night with an exposure, earlier (step -1) or later (1), found by bisection. */
export async function nearestNight(night, step) {
  let found = null;
  let [low, high] = step < 0 ? [FIRST_NIGHT, night - 1] : [night + 1, LAST_NIGHT];
  for (let reach = 1; low <= high; reach *= 2) {
    const width = Math.min(reach, Math.ceil((high - low + 1) / 2));
    const [first, last] = step < 0 ? [high - width + 1, high] : [low, low + width - 1];
    const [one] = (await getPage({ ...timesOf(first, last), limit: 1 })).exposures;
    if (one) {
      found = Math.max(first, Math.min(last, nightOf(one.mjd)));
      [low, high] = step < 0 ? [found + 1, high] : [low, found - 1];
    } else {
      [low, high] = step < 0 ? [low, first - 1] : [last + 1, high];
    }
  }
  return found;
}
