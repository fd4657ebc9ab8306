# A ready mirror gave no rows for an object that the cluster had

**Found by** an independent test of mirrors.

**How it showed.** Within 15 s of losing its link, `POST /v1/light-curves` gave 200 and no rows for a new object.

**Cause.** The route looked for unknown ids only on a mirror that was not ready, and a ready one may be 15 s behind. It never answers 404, which is what makes a mirror ask the cluster.

**Fix.** A mirror always looks for unknown ids. If there is one it asks the cluster, catches up and reads as of that, or answers 503. So it does for a watchlist that finds nothing or lists its empty cones,
and for a list of exposures whose `untilMjd` it has not passed. Asking the cluster before every table lost: known ids would wait for a dead link.

**Cost.** One more pass over the ids on a ready mirror, and a round trip for a denial. Out of touch, a watchlist with an empty cone needs `unmatched=False` in Python, and the page cannot list the newest night.

**Test.** `MirrorBehindEndToEndTest`: `lightCurvesDenyNoObjectThatTheClusterHas` and the two tests after it.
