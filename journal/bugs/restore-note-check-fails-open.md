# restore-note-check-fails-open

**Open.** **Found by** an independent test of [the fix for refilled nodes](earlier-release-check-missing-on-a-refilled-node.md). A refilled node got its first upload while both peers paused for 1.5 s, and saved it. So did two added nodes, once the only restored one was dead.

**Cause.** `RestoreNote` takes no answer for no note, and a majority that never had the note settles it as absent.

**Not yet tried.** A 503 until the question is settled would mend the first case, but must not stop uploads beside nodes of 3.0.0, which cannot answer. The second needs the note in the log, or copied when a node joins. There is no test yet.
