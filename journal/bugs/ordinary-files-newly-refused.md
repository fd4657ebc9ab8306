# ordinary-files-newly-refused

**Found by** an independent comparison with 3.0.0, on files from NumPy, pandas and Astropy. Each was refused loudly.

**Cause.** The checks against lost rows took weak signs for proof.

| File | What now tells it apart |
| --- | --- |
| a remark with as many words as the header | It has a number, a label or a little word among its names, or no row below it. It also loses to a real header above the rows |
| a title that begins with a date, or `Field centre,10.5,-20.2,` | A date and its time are no numbers, and a word where ra belongs weighs double |
| a cell with a printed matrix | Its line breaks are all inside brackets that it closes |
| a FITS table with `ra_rms`, `RA_PNT`, or `l` and `b` | A statistic is no position. Beside detections with fluxes, a table with no brightness is not of detections |
| `exposure_id='MC_O_7'`, `detector='WFC'` | A keyword that is a name is no id or chip |
| gzip padded with zeros | They end the file at a multiple of 512 bytes |
| `equinox=2000*u.yr` | It is read |

**Still refused, as ambiguous.** `# flux fluxErr look odd` above rows of four columns with spaces, which has the form of a header. Zeros of another length after a gzip member, which is what an appended member leaves if it never reaches the disk. A chip such as `S17` or `WFC3`, whose message now gives the option. A watchlist's further table with `l` and `b`.

**Cost.** A further table of detections whose names show neither a flux nor a magnitude is passed over again, as in 3.0.0. Lost gzip members whose zeros happen to end on a block look like [a cut between members](damage-that-leaves-a-sound-file.md).

**Tests.** The remarks of `TextRowsTest`, with `aTitleMayHaveADateOrAPosition`, `aNoteMayHoldAMatrix` and `aGzipFileMayBePaddedToWholeBlocks`; in `MeaningTest`, `aTableOfQualityFiguresIsPassedOver`, `aKeywordThatIsANameIsNoIdOrChip` and `anEquinoxMayBeInYears`.
