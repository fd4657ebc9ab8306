# A rolled-back first node forgot a rival whose answer came late

**Found by** an independent test of saving, as `rolled-back-voter-leads-again`. A node booted on a copy from its days as the only voter, and was called by the voters that it had forgotten. Its log failed just then, and once they were silent it acknowledged other rows under a saved id.

**Cause.** A lone voter learnt of a rival only from the answer to its own call, and only while the session that had called still ran. [Its twin](rolled-back-voter-ignores-calls.md) has the same cause.

**Fix.** `Sightings` keeps the standing that any call or answer has brought, outside any session. A running lone voter judges them at each tick, and stops at a rival. Each verdict on entry judges them first, and a sighting is dropped only once it is harmless or its voters are in the file `members`.
A log that is merely ahead counts too: before the lone voter has entered there is no rivalry yet, but those voters must be waited for.

A sighting is judged once and then dropped. Keeping all for good looked simpler, but a rival that an operator had since wiped would have stopped the survivor again after each `go-on`.

**What remains.** If the disk takes no write from the rival's first call until the process ends, and the rival is silent from then on, the next process does not know of it.

**Tests.** `RivalHistoriesTest.notEvenIfItsDiskFailsAsItHearsOfThem` no longer waits for the voter's first record, which had left out this order. Its file is now spoilt at the first call in either direction, since the voter may stop before it has called back. `norIfItsDiskFailsAllTheTimeThatTheyCall` is new. Both fail with 5.0.0's guard. A second reader found the first stricter than before, but that no test needed an answer to count, so `orWhenOneThatCannotCallItAnswersOnce` was added.
