# The log gives `null` as the reason for a wait

`log-says-wait-null`. **Found by** reading the logs of a fault run: `exposures past N wait: null`.

**Cause.** When a batch ends, its matcher cancels its questions about earlier batches. It passed the cancellation's message on to later batches as their reason, and a cancellation has none.

**Fix.** The reason now says that the matching of earlier exposures was called off. Nothing else changes, and it costs nothing.

**Test.** Every story of `SharedMatchingTest` that checks its decisions now checks that no line of the log ends in `null`. Two of its tests failed so without the fix.
