// Every view keeps what it has read, since a timeline's past never changes. But a history can change
// with no new timeline, as when all voters boot on old copies. So one exposure is remembered, and
// read again.

import { noteTimeline } from "./api.js";
import { exposureOrNull } from "./exposures.js";

let witness = null;
let isChecking = false;

const contentOf = ({ mjd, band, alerts, footprint }) =>
  JSON.stringify([mjd, band, alerts, footprint]);

/** Only its wait tells an exposure that was sent to both clusters. */
const isSame = (old, fresh) =>
  fresh !== null &&
  contentOf(old) === contentOf(fresh) &&
  (old.waitSeconds === null || fresh.waitSeconds === null || old.waitSeconds === fresh.waitSeconds);

/** The next witness is read first, so that no change can fall between the two. */
async function isReplaced(id) {
  const next = id > 0 ? await exposureOrNull(id) : null;
  if (witness) {
    const fresh = witness.exposureId === id ? next : await exposureOrNull(witness.exposureId);
    if (!isSame(witness, fresh)) {
      return true;
    }
  }
  witness = next ?? witness;
  return false;
}

/** Loads the page anew if the survey is another. The address keeps the reader's choices. */
export async function checkSurvey({ lastSaved, lastPublished, timeline }) {
  noteTimeline(timeline);
  if (!isChecking) {
    isChecking = true;
    // After a failure, the next status brings another try.
    if (await isReplaced(lastPublished || lastSaved).catch(() => false)) {
      location.reload();
    }
    isChecking = false;
  }
}
