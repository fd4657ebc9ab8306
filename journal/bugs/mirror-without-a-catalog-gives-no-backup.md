# A mirror that lacked a catalogue gave no backup

`mirror-without-a-catalog-gives-no-backup`. **Found** as a lead by reading, and then shown on a lone mirror of 5.0.0 without its folder `catalogs`. An independent test of mirrors found it too, as `ready-mirror-lacks-a-catalog-and-gives-no-backup`: over a narrow link the mirror was ready with two of eight files, and `promote` said nothing.

**How it showed.** `backup` failed after a minute, and left a folder that did not restore. That mirror may be the survey's last copy. Likewise, one damaged file of a catalogue kept a whole backup from being restored, with no way on.

**Cause.** The backup counted only once every catalogue was in it.

**Fix.** It notes the lack in an empty file, finishes, and then fails with the catalogue's name. A restore goes on with a warning if that note is there, and otherwise refuses as before, but names the note to make. The restored survey refuses the filters that need the catalogue, until its table is added again.

A mirror that has lacked a catalogue for 15 s is not ready, and `promote` names one that is not whole.

That test's script wants `backup` to exit 0. We kept the failure, since a daily job must notice a backup that lacks something.

**Tests.** `CatalogBackupsTest`, and `FreshnessTest.aCatalogMayBeOnItsWayForAsLongAsAnExposure`.
