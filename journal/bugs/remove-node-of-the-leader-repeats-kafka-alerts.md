# Removing the leader repeated Kafka alerts

**Found by** an independent test of the publisher on stock brokers.

**How it showed.** Over a hundred thousand repeats in a backlog, with no failure.

**Cause.** Only a planned stop asked the publisher for a last checkpoint. At any other hand-over it just found that it no longer led, and dropped what it had sent since the last one.

**Fix.** A publisher that loses the lead makes a last checkpoint, and its successor waits for that before it fences, for up to 3 s and only if the old leader is heard from.
A hook before each voluntary hand-over was the other way, but there are several, and an election that Ratis starts has none. The successor asks for the old leader's status, which
every release answers, so there is no new message.

**Cost.** Kafka resumes a few tenths of a second later after a hand-over, and up to 3 s later if the old leader is stuck.

**Test.** `HandOverEndToEndTest.theRemovalOfTheLeaderUnderLoadRepeatsNothing`.
It is a weak test: the fault is a race, and it passed in its one run with the fix taken out. The case that first showed the bug repeats nothing now.
