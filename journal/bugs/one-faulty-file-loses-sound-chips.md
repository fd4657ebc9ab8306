# one-faulty-file-loses-sound-chips

**Found by** an independent test of senders. After a coverage with a bad row, or a chip of another band, the watcher sent no further chip, and the deadline saved the exposure without them.

**Cause.** The watcher left out only chips that failed when read alone, and held the deadline off only for a file that was still being copied. Its earlier request stayed open through every other fault.

**Fix.** The deadline passes only on the watcher's word that all that is sound is sent: see [the roll call](../roll-call.md). `SoundChips` also leaves out chips whose time or band is not that of most.
The same mistake was in three more places: an I/O error or a refused token in mid-exposure, and a manifest of several chips, all of which were left out for one bad file. Each now holds the exposure.

**Cost.** A faulty coverage, or a faulty manifest of several chips, stops the survey until someone mends or deletes it. `status` names the watcher.

**Test.** `WayInModelEndToEndTest`, with `COVERAGE_IS_FAULTY`, `CHIP_HAS_ANOTHER_BAND`, `MANIFEST_OF_SEVERAL_IS_FAULTY` and `FILE_CANNOT_BE_READ`.
