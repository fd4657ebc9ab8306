# thin-chips-stall-alerts

**Found by** an independent test of uploads. After 2,300 visits with 200 chips of 10 degrees by 0.05 arcsec, the alerts of 300 new stars had not come after 150 s.

**Cause.** Such chips cover almost nothing, so every search passes every visit, and all three shortcuts turn against it.

| shortcut | with strips |
| --- | --- |
| gaps | Cells are never covered, so a block of 64 visits tested 13 million polygons. The dearest real camera tests 0.63 million |
| the box in RA and dec before a plain test | Half of the chips pass it, and each costs an exact outline: 45 to 160 µs a visit |
| a visit's map | It lists each chip in hundreds of squares. The maps outgrow the cache, and are made again and again |

**Fix.** `Gaps` counts its work, and holds nothing once that is twice a real camera's. Strips are kept as `ChipBands`, 16 bytes a chip, which rule out nearly every point. The rest go to the exact test, so no limit changes.

**What failed.** Bounding the gaps alone left the alerts over the minute. So did a coarser map with a quick rejection before the outline: 2,300 maps of 35 kB still thrashed a cache of 32 MiB, at 0.6 s a star. Both of those were taken out again.
Refusing thin chips would not have helped a survey that has them.

**Cost.** The first searches in such a field take 27 s on one busy core, for gaps that are given up and for the tests before a visit earns its bands. After that a star takes 3 ms for 2,300 visits, which still grows with the visits.

**Tests.** In `CoverageIndexTest`: `theGapsBetweenThinChipsThatCrossAreGivenUp`, `thinChipsAreKeptInAFewBytesThatRuleOutNearlyEveryPoint` and `noBandRulesOutAPointOfItsChip`.
