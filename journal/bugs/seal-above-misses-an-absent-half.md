# A seal further up misses an absent half

**Found by** an independent test of [the check of seals above](ingest-of-nested-files-ignores-the-seal.md). `e1.done` lists `e1/north/sources.csv` and `e1/south/sources.csv`, and a copy has brought only the first. `ingest e1/*/sources.csv` saved 10 of 20 detections, as 4.0.0 does.

**Cause.** Absent tables were sought below the path that the given files share, which for one file is that file.

**Fix, in part.** `SealAbove` also demands the tables of the same name, apart from numbers, within a folder such as `e1` or `visit1`. A FITS file's folders must be alike too, since `img/3.fits` may be an image.

**Open.** An absent part is missed if no name ties it to the others: `n/e1/south.csv` beside a lone `north.csv`, `far_west.csv` beside `north.csv` and `south.csv`, or one of two halves in `obs1/`. A list of chips catches these, and so does giving the exposure's own sealed folder.
Demanding every table in the folder lost: it refused sound exposures whose images or other tables were not kept, and a seal does not tell `south.csv` from `stars.csv`.

**Cost.** A deleted `e1/draft/sources.csv` refuses `e1/final/sources.csv` until `e1` is sealed anew.

**Tests.** `SealsAboveTest.anAbsentPartRefusesTheOthers`. `soDoesAHalfWhoseNameIsUnlikeTheOthers` is expected to fail.
