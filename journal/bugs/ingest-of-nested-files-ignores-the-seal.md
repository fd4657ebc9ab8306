# `ingest` of nested files ignored their exposure's seal

**Found by** an independent test of the clients. With `e1/` sealed and one file cut by a copy, `ingest e1/*/sources.csv` saved 17 of 20 detections, one with a wrong error. Release 4.0.0 does so too.

**Cause.** Seals were sought only beside a given path and its folder.

**Fix.** The seal of every folder above is read. It gives the hashes of the given files that no nearer seal lists, and the tables that it lists in their common folder must be there.
Treating it as a near seal lost: that demands all of its files, so a sealed night could no longer be sent one exposure at a time.

**Cost.** Files that were changed on purpose under such a seal, or whose seal is cut, are refused. A listed table that is there and is not given is left to the count of chips.

**Test.** `SealsAboveTest`. The finder's script also runs 4.0.0, so it still exits with 1, for that half alone.

## The fix refused sound exposures

**Found by** an independent test of the fix (`nights-seal-refuses-sound-exposures`). An exposure with its own seal was refused if the night's listed a packed image, had no `end`, or was over 16 MiB. With only the night's seal, it was refused once an earlier exposure or its own images were deleted.

**Cause.** The seal was read and judged before anything asked whether it was needed. And the folder that several exposures share is the whole night.

**Fix.** A seal further up is not read unless a given file below it lacks a hash, and it may list files of any kind. Absent tables are judged once the rows show which files make each exposure: one counts if its path differs only in the words in which theirs do. Grouping by folders' names could not tell `obs2/` from a raft's folder.

**Cost.** A part with an unlike name [was missed](seal-above-misses-an-absent-half.md). A seal that is cut or too long still refuses files that have no other.

**Tests.** In `SealsAboveTest`: `aNightsManifestIsNotReadForFilesWithANearerSeal`, `theRestOfATidiedNightMayBeSentAtOnce` and `aNightsOtherProductsNeedNotBeKept`.
