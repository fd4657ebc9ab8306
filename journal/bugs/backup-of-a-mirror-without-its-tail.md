# A mirror that had lost its register's tail gave a backup

**Found by** an independent test of the operator's tools, as a suspect.

**How it showed.** A mirror of 1,039 exposures lost `register/tail`, and was started alone. `backup` succeeded with 1,024, and said nothing of the rest. Any withdrawal that those rows carried would have been gone, which is why `promote` refuses such a mirror.

**Cause.** Only the promotion looked for a lost tail.

**Fix.** The mirror answers a backup's first request with 503, and names the file, until it has the rows back or is ready.

**Cost.** It gives no export meanwhile either. `promote --despite-damage` still saves what is left.

**Test.** `MirrorAloneEndToEndTest.withoutItsRegistersTailItGivesNoBackup`.
