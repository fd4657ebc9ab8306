# A seal further up took absent parts for other exposures

**Found by** an independent test of [an attempt to pass serial names](tidied-night-with-serial-names-refused.md), which caused it. 4.0.0 saves these short too.

**How it showed.** A night was sealed and half copied. Under `--chips 0-3`, `cat_00000.csv` to `cat_00003.csv` were saved without each chip's second piece: 20 of 40 rows.
After two cloudy exposures with rows on two chips of four, `e3_chip0.csv` and `e3_chip1.csv` were saved without the other two.

**Cause.** `SealAbove` excused absent tables of like names if their count was a multiple of the camera's chips. Second pieces come to just that, and a cloudy past makes the camera look smaller.

**Fix.** The excuse is undone. Every absent table whose path ties it to the exposure refuses it. The chips only judge the other absent tables.

**Cost.** A tidied night of serial names [is refused again](tidied-night-with-serial-names-refused.md). Its two tests gave way to an expected failure.

**Tests.** In `SealsAboveTest`: `anAbsentSecondPieceOfEveryChipRefusesTheFirst` and `absentChipsRefuseTheOthersThoughTheLastExposuresLackedThem`.
