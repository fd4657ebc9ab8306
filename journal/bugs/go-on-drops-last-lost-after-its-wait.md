# go-on-drops-last-lost-after-its-wait

**Found by** an independent test of recovery. The order was carried out, but the cluster took longer than `--wait` to work. `--last-lost` was then dropped without a word, and a reader of a lost exposure resumed in its replacement.

**Cause.** The id was a second request, which the command sent only after a successful wait.

**Fix.** The id travels with the order, and the node keeps trying to log it until a leader does. So an interrupted command loses nothing either. That node may be stopped first, so the command still states the id too, and every failure after the order says how to make sure of it.

**What lost.** A repeat of the command could state the id when it finds a leader. But if the silent voter had come back and nothing was lost, that would widen an old loss for ever.

**Cost.** None.

**Test.** `LostHistoryEndToEndTest.theOrderAloneRecordsTheLastLostId`.
