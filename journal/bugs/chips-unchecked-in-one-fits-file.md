# A FITS file with five of its eight chips passed `--chips`

**Found** by a reading of the code, and then shown with a file whose writer died between two extensions. The cause, the fix and the tests
are in [the same account](ingest-saves-one-chip-of-many-despite-chips.md) as for a lone chip file.
