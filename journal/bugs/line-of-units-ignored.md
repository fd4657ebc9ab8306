# line-of-units-ignored

**Found by** an independent test of CSV files. Under `,,deg,deg,uJy,uJy`, fluxes were saved as nJy: a comment was passed over, and a plain line was a bad row that could be skipped.
A table without units that was joined to an ECSV or VizieR table in uJy was read in uJy.

**Cause.** Only VizieR's units, above a line of dashes, were read. A later header was compared with the first one's names alone.

**Fix.** `UnitLine` knows such a line by the columns that hold measurements, so a wide table's other units do not matter. Just below the header, with a cell for each column, it is used.
Any other is compared with the units in force by `HeaderUnits`, and refuses the file if it may differ. `LaterHeaders` asks that repeated names have their units repeated too.

**What lost.** Refusing every such line would stop those who had given `--unit` for it. Looking for units in sentences would take `# 1 flux is from the fit (Jy)` for one.

**Wrong guesses.** A first version took `1` for "no unit", and so the cone `h,1,1` for a line of units. The next took ATLAS's header, with its columns `uJy` and `duJy`, for one,
and refused remarks such as `# H mag` or `# offsets: arcsec arcsec`.

**Cost.** A table with a line of units is read on one thread. A plain line that was skipped as a bad row no longer takes a source number, so such a file gives other rows than it did.
Old and new readers were compared on about 690 files, most from Astropy, NumPy, pandas, Polars and Arrow. None that had been read without a bad row changed.

**Test.** `UnitLinesTest`.
