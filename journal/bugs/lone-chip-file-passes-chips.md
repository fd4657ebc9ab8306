# A lone file of some chips passed `--chips`

**Found** by an independent test of `ingest`. Despite `--chips 0-3`, a lone `e2/R0.csv` with chips 0 and 1, `e2/chip3/cat.csv` or
`e2/cat_2.csv` passed as a whole exposure.

**Cause.** A lone file counted as a part only if its own name showed one chip, and not if that number was also its exposure's id.

**Fix.** Under `--chips` it also counts if it is named as a raft, is in a chip's folder, or is numbered within a folder named for its id.

**Cost.** A whole exposure with a quiet chip, named like `e2/part-0.csv`, is refused under `--chips`; the message gives `--chips any`.
A part whose path shows nothing, such as `e2/north.csv`, still cannot be told from a whole exposure with quiet chips.

**Test.** `FilesTest.aLoneFileOfSomeChipsIsHeldToTheChips` and `aWholeExposureMayHaveQuietChips`.
