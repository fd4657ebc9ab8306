# Stating the last lost id ended the daily backup

**Found by** an independent test of backups.

**How it showed.** After a restore, a backup and `POST /v1/admin/last-lost/5`, the next backup refused its own folder for "a loss that its source lacks".

**Cause.** Losses were compared by equality, but that request widens the last one.

**Fix.** A loss is known by its time, and the source's last lost id may be higher. A lower one, or another loss in its place, is still refused. It costs nothing.

**Test.** `BackupWriterTest.aLossWhoseLastIdWasStatedLaterIsStillTheSameLoss`.
