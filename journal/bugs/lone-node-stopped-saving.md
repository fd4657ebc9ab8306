# A lone node once saved nothing for 120 s

**Found by** the set-up of the script `returning-readers-stop-node`, once, at the 76th of 100 crowded exposures. It kept neither the answers nor the log, and 25 more fillings passed. **The cause is unknown,** and the node may have ended.

**What was missing.** A node logged nothing about an upload that it put off, or that hung. An end [already leaves its status](node-vanished-in-backup.md).

**Fix of the missing trace.** `UploadTrace` logs the reason of an upload that gets a 503, at most once in 30 s. When one has been open for 30 s it logs what every thread is doing, at most once in ten minutes, from a thread of the JDK's.
[A callback's fault](callbacks-fault-is-swallowed.md), which could have caused such a hang without a word, now stops the node.

**Test.** `UploadTraceTest`.
