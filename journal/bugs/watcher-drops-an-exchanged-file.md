# The watcher forgot a file that was replaced by an exchange

**Found** by an independent test of the watcher. A faulty file was mended with `RENAME_EXCHANGE`, and under `--gaps` the next overtook it.
The cause, the fix and the test are those of [the deleted file](watcher-hangs-on-a-deleted-file.md).
