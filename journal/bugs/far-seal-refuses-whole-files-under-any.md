# A seal further up refused FITS tables for absent images

**Found by** an independent test of [judging absent tables by the chips](seal-above-misses-an-absent-half.md), which caused it. 4.0.0 saves these.

**How it showed.** A sealed night had FITS tables in `dia/cat`, and FITS images in `img` that were not copied. `load files` and `ingest` into a new survey refused the tables, even under `--chips any`.
In a night of `dia_1.csv` and `dia_2.csv` that was deleted as it was sent, the first exposure with a quiet chip of four was refused too.

**Cause.** Any absent file of the same ending might be a part, until the exposure showed the camera's chips.

**Fix.** An absent FITS file in another folder counts only if its path ties it to the exposure, as before.

**Cost.** A FITS half such as `e1/south/cat.fits` [is missed again](seal-above-misses-an-absent-half.md) without a list of chips.
The exposure with a quiet chip stays refused, since its rows are just those of a half. The changelog has the upgrade step, and the finder's script still fails for those two cases.

**Tests.** In `SealsAboveTest`: `imagesInAnotherFolderNeedNotBeKeptBesideFitsTables`, `anAbsentFitsTableRefusesOneBesideItOrNamedLikeIt` and `anExposureWithAQuietChipGoesOnceItIsSealedAsTheRefusalSays`.
