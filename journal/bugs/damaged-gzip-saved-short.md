# damaged-gzip-saved-short

**Found by** an independent test of uploads. Damage at a later member's header was taken for the end.

**Cause.** The JDK's reader does that.

**Fix.** Files, requests and Parquet's pages all use `Gzip.unpacking`, which uses all of its input or fails. Its failures are plain `IOException`s,
which a first fix passed on as failures of the disk.

**Limit.** A file that is cut exactly between two members is a whole gzip file, and no reader can tell.

**Test.** `TextRowsTest` tries every length of a file of several members, and a flipped bit in every byte.
