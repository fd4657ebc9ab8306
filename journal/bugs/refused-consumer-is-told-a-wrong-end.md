# A consumer whose offset is refused can be told a wrong end

`refused-consumer-is-told-a-wrong-end`. **Open.** **Found by** a reading of what [the end of the stand-ins](../commits-at-a-fork.md#why-the-stand-ins-lost) had left.

It takes a refused offset: one past the end, from a forgotten timeline or another survey, or a seek by JavaScript's client among the high offsets of 5.0.0.

**How it shows.** In two ways:

- The client goes to the true end under `latest`, and logs that, if before its question it changes its address, stays away for 30 minutes, or meets only a node that has started since. A mirror is such a node after a restart.
- Until its next fetch, a program's `endOffsets` gives the place to which its reset is to go. So it does for a client with the same address and id, [unless the node can tell them apart](dead-consumers-refusal-misleads-its-neighbours.md).

**Cause.** A reset asks for the end with the same request as a program, and names neither the refusal nor its group. A node must remember the refusal, and cannot tell who asks.

**Tried.** [Every live node hears of a refusal](forgotten-group-still-skips.md). Keeping refusals in the log would outlast a restart, but would let any stranger's fetch write there. The true end for all would mend the second way, and make every such consumer under `latest` skip. Serving it without a refusal fails since clients drop records below the offset that they asked for.

**Test.** In `RestoredGroupsTest`, `norDoesOneWhoseNodesAllStartAgainJustThen` and `aProgramThatAsksForTheEndJustThenGetsTheTrueOne` are expected to fail.
