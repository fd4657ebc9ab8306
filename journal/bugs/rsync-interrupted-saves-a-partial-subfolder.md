# An interrupted rsync got part of a subfolder saved

**Found** by an independent test of the watcher. Under `--markers --chips any`, rsync was stopped in the fourth of eight files, and three
were saved as the exposure.

**Cause.** rsync sends the marker first, and deletes its temporary file when it stops. With no list of chips, nothing showed that files were
missing.

**Fix.** A copied marker that came before the tables waits for a sign that rsync has finished the subfolder, unless `--chips` accounts for
every table. See [what a copied marker proves](../copied-markers.md).

**Test.** `RsyncTest.withNoListOfChipsASubfolderWaitsUntilRsyncHasLeftIt`.
