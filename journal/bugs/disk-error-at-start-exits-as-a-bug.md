# disk-error-at-start-exits-as-a-bug

**Found by** an independent fault run, twice. A node that started during passing I/O errors exited 70 with a stack trace, as if it had met a bug. The next start worked.

**Cause.** Only a full disk and a missing file were told from bugs. We had kept 70 on purpose, since a service manager does not restart after 78.

**Fix.** It prints one plain line that names the file, and exits 74, after which it is restarted as before.

**Test.** `OperationsEndToEndTest.aDiskErrorAtAStartIsNamedAndIsNoBug`.
