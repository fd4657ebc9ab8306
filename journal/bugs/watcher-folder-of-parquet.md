# A folder of Parquet parts was sent after its first part

**Found** by an independent test with files from common libraries. Under `--chips any`, half of a data set was saved.

**Cause.** That each file showed its own end was taken for evidence about the folder. So was a marker on each file.

**Fix.** Evidence about files counts for a subfolder only if `--chips` says which files there are.

**Test.** `WatcherTest.parquetVouchesNeitherForItsFolderNorForAWriterThatAppends`.
