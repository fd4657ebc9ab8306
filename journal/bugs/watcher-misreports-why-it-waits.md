# watcher-misreports-why-it-waits

**Found by** an independent reading of the watcher.

- A 400 or 413, as from a proxy, was reported as "waiting for the cluster", for which the manual says to do nothing. It now holds the queue for a person, and is still tried again.
- A seal in UTF-16, as Windows PowerShell writes it, was said to lack its `end`. It is now read.
- An entry that was deleted just before it was read raised an exception that ends the watcher. It is now bad input like any other.

**Tests.** `WatcherTest.aRefusalOfTheBodyCallsForAPerson` and `anEntryThatIsDeletedJustBeforeItIsReadIsOnlyBadInput`, `SealTest.aSealIsReadAsSha256sumWritesIt`.
