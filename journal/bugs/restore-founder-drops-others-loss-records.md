# A restore heeded only its first leader's record of losses

**Fixed. Found by** an independent test of [the fix for second restores](second-restore-forgets-the-first.md). No release had that fix.

**How it showed.** Node 0 was down while a restored cluster saved another exposure 4. The same backup was restored again, node 0 led first, and the first exposure 4 was resent with its receipt. A reader of the other one resumed without a `digest`, and got a 200.

**Cause.** Each machine's restore adds only its own `loss-*` files, and the first leader founds on its own restore.

**Fix.** Before it founds a restored cluster, the leader asks every member for its record (`FoundersLosses`), and tries again until most voters have answered. It puts what it lacked before the restore's own loss, which no row counts yet.

| option, on paper | why not |
| --- | --- |
| Each machine hands its losses on after the founding, as it does its orders | A watcher that has been retrying can get its resend in first, and that row's count is final. Rows count losses by their places, so a late one could also only go last, where a receipt vouches for it |
| Wait for every member | One dead machine would prevent the restore |
| Copy `replan`'s files to each machine | It is one more step to forget, and they lack go-ons |

**Cost.** One new request, and no new log entry. A member that is silent delays the founding by up to 4 s.

**What stays.** A loss is missed if every machine that recorded it is down or silent at the founding. With the same voters, two majorities share one.

**A mistyped `--last-lost`** passes through these files into later restores, as the tester suspected. That errs towards a refusal, and nothing can tell it from a true one. The manual now says how to correct it.

**Test.** `UnlikeLoadsEndToEndTest.aFoundingHasTheLossesThatMostVotersRecorded`.
