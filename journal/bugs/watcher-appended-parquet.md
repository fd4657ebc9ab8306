# A Parquet file was sent between two appends

**Found** by an independent test with files from common libraries. fastparquet leaves a valid file after each chip, and the first state was
saved.

**Cause.** We held that a Parquet file with a footer cannot grow. That is true of most writers, and not of the format.

**Fix.** The footer counts only if `created_by` names a writer that cannot append. An unknown writer's file waits for a marker or a rename.

**What lost.** Dropping the evidence altogether would stop every pipeline that follows the manual with Arrow. A list of the writers that do
append would be wrong for the next one.

**What remains.** A program that writes a whole file, and later a longer one under the same name, is a change after sending in any format.
`--markers` prevents it.

**Test.** `WatcherTest.parquetVouchesNeitherForItsFolderNorForAWriterThatAppends`.
