# A seal further up misses an absent half

**Found by** an independent test of [the check of seals above](ingest-of-nested-files-ignores-the-seal.md). `e1.done` lists `e1/north/sources.csv` and `e1/south/sources.csv`, and a copy has brought only the first. `ingest e1/*/sources.csv` saved 10 of 20 detections, as 4.0.0 does.

**Cause.** An absent table counted only if its path tied it to the given files, and a lone file's path ties it to nothing.

**First fix.** `SealAbove` also demands the tables of the same name, apart from numbers, within a folder such as `e1` or `visit1`. That missed `n/e1/south.csv` beside `north.csv`, and the halves of `obs1/`.
Demanding every table in the folder lost: it refused sound exposures whose images or other tables were not kept, and a seal does not tell `south.csv` from `stars.csv`.

**Second fix.** The rows decide. Any absent table in the exposure's format may be a part, until the exposure shows the camera's chips: a list's, or nine tenths of the last exposures'. Names still raise a doubt beyond that, as for a chip's second piece.

Each build judged 3,792 seeded cases in 25 layouts, with and without a list, a past and a column of chips. Most have absent files, so the counts are no rates.

| | 4.0.0 | first fix | second fix |
| --- | --- | --- | --- |
| saved short, of 840 | 516 | 321 | 129 |
| of those, with a column of chips | | 193 | 32 |
| refused though whole, and taken by 4.0.0 | | 225 | 581 |

None of these cases was newly saved short, but [others were](far-seal-takes-absent-parts-for-other-exposures.md), by an excuse for serial names that is now undone. Absent FITS files in other folders [no longer count](far-seal-refuses-whole-files-under-any.md). The table is from before both changes.
The 32 have a list of rafts, whose numbers the chips of the half also have. In an earlier run, all 466 whole ones that got this refusal were taken once their files were sealed, as it says.
Excusing absent tables whose paths differ only in numbers lost. In 1,395 cases with no past it saved 52 short, against 13, and spared 128 of 307 refusals. Doing so only under `--chips any` saved 37 short, and spared 79.

**Cost.** While such a seal lists an absent table and there is no list of chips, these need a seal of their own, even under `--chips any`: an exposure that lacks over a tenth of the usual chips, as under clouds, and any that has no past, as a survey's first or in `load files`. Their rows are just those of a half. `ingest` then also needs a node that serves the last alerts.
A deleted `e1/draft/sources.csv` refuses `e1/final/sources.csv` until one is sealed anew.

**Left open in release 4.** Rows cannot show a half if they state no chips, or if it has the chips that are asked of it. Only names catch those, and a half that is FITS in another folder, which `e1/south/cat.fits` beside `e1/north/cat.fits` escapes. Refusing them all would stop every tidied night of a camera with one chip.

**Tests.** In `SealsAboveTest`: `anAbsentPartRefusesTheOthers` and `onlyTheCamerasChipsClearAnAbsentTableHoweverItIsNamed`. The absent `stars.csv` moved there from `aNightsOtherProductsNeedNotBeKept`, and now needs a past. `aHalfIsRefusedThoughItsRowsStateNoChips` and `aHalfIsRefusedThoughTheOtherIsFitsInAnotherFolder` are expected to fail.

**Fixed in release 5,** by [manifests](../manifests.md). A manifest lists one exposure's files, so `ingest` of any of them needs all. A seal of release 4 refuses its files. `ManifestTest.anAbsentHalfRefusesTheOtherWhateverItsName` and `ManifestModelTest` replace the tests above.
