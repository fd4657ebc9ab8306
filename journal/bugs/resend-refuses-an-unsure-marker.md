# resend-refuses-an-unsure-marker

**Found by** a reading of `resend`. `resend rows-*` refused the whole run if a node had left an empty `rows-….unsure` beside a file.

**Cause.** Each argument was read as a file of rows.

**Fix.** Such markers are passed over. The file beside one has its own checksum.

**Test.** `RecipeRestoreEndToEndTest` gives one.
