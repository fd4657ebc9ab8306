# missing-chip-raises-no-alarm

**Found by** a reading of the watcher. An exposure could be saved without a chip, and nobody be told.

- The metric was only in memory, so a restart before the next scrape lost the alarm. The log now gets a line with the chips and the time before each such upload, and a new run takes over what is left of the ten minutes.
- `sha256sum e7/*` after a chip has crashed makes a sound seal, and the entry went in silence although `--chips` listed that chip. It still goes, since the seal is the writer's word and one chip must not stop the survey, but with a note and the alarm.
  Its `missingChips` stays empty: that is content, and must not depend on an option that plain `ingest` of the same files may lack. An entry that is not a file for each chip is not judged, since there a chip with no rows looks like one that is lost.

The second [now waits](seal-omits-crashed-chip.md).

**Tests.** `ChipDeadlineTest.theAlarmOutlastsARestartForItsTenMinutes`, and `SealTest.aSealThatOmitsOneOfTheListedChipsGoesOnlyByTheDeadline` and `aSealedEntryThatIsNotDividedByChipRaisesNoAlarm`.
