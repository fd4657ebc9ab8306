# An upload got 425 at once, for a `previous` that was being saved

**Found by** an independent test of the core. Under four rival senders, 258 of 269 such refusals came before the two seconds that the manual states, and advised skipping an exposure that was about to be saved.

**Cause.** An upload's wait ended once its `previous` was in flight. If it then did not fit behind the newest in flight, it got the refusal of the committed ledger, which did not have that `previous` yet.

**Fix.** Such an upload waits until its `previous` is saved, and then gets its true answer.

**The same mistake elsewhere.** The test then showed that an upload which had been appended behind a refused one was also answered at once. It is now tried again, with the wait.

**Test.** `RivalSendersTest` now checks the wait of every 425, and sends uploads that pass over an exposure in flight.
