# restore-note-check-fails-open

**Found by** an independent test of [the fix for refilled nodes](earlier-release-check-missing-on-a-refilled-node.md). A refilled node got its first upload while both peers paused for 1.5 s, and saved it. So did two added nodes, once the only restored one was dead.

**Cause.** `RestoreNote` took no answer for no note. And nodes asked only at their first upload, so a majority might never have had the note.

**Fix.** A node asks from its start until it has the note or every member has denied it, so it has its copy about when it has the log. An upload gets a 503 until there is a note, or most voters have said that there is none. Nodes of 3.0.0 cannot answer, and count by the release that they report.

**What lost.** Waiting for every member would let one dead node stop the uploads of a cluster that was never restored. A snapshot by 3.0.0 would drop a note in the log.

**Cost.** A node's first upload waits for a second if a member is silent, as before. While one is silent, a node that has started since keeps asking. The note is still lost with the last disk that has it, if no other node could ask in time.

**Test.** `RestoreNoteTest`.
