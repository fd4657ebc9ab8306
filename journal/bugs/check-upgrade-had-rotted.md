# `scripts/check-upgrade` no longer ran

**Found by** running it against each release. It passed from releases 1 and 2.

**Causes.** From 3.0.0 it rolled a node back, which [is now refused](release-3.0.0-opens-a-later-folder.md). Without a revision it edited a file that had been renamed. And the second build was made at its first use, while a node was down and the minute ran.

**Fix.** If the new build has labelled the folder with a later format, the old one must refuse it by name, and the node must come back on the new. Otherwise it is rolled back as before. Both builds are made first. The clients and their checks are unchanged.
