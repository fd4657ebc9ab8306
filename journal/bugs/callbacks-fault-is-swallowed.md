# What a callback threw was swallowed

**Found by** a reading of delivery. `Futures.listen` without a loop left a callback's exception in a future that nobody read. Whatever waited for that callback would wait for ever, with no line in the log. Nobody has shown a case.

**Fix.** The exception goes to the thread's handler of uncaught ones, which logs it and stops the node, as it already did for callbacks on the control thread. Only logging it would have left the hang. The simulation fails on one too.

**Test.** `FuturesTest`.
