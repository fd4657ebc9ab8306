# dead-writers-stop-the-survey-unseen

**Found by** killing 25 of 200 chips' writers, and by leaving an exposure out. The survey stopped until someone made marker files, and `status` showed no problem.

**Cause.** Only the watcher knew what an exposure waited for. The cluster saw no request at all, or refused one as too early and forgot it.

**Fix.** The leader [gathers the chips](../chips.md), saves an exposure at the camera's deadline, and lists in its status what waits for chips or for its `previous`. `./skytile skip` gives up an exposure.

**Tests.** `ChipWorkersEndToEndTest`, and `ChipsEndToEndTest.aDeadlineNeedsEnoughChipsAndWaitsForOneInTransit` and `onlyASkipOrASendersPreviousGivesUpAnExposure`.
