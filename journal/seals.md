# Seals

## The problem

A saved exposure can never be completed, so the sender must know that it is whole. Release 3 inferred that from inotify's renames, from formats that mark their end, from the names of lone files, and from
[the times that rsync leaves](copied-markers.md). Every rule had a pair of histories that leave the same folder, of which one must go and the other must not. Five bug files proved as much, and two more cases were found after 3.1.0:
rsync [passes over a file that it cannot read](bugs/rsync-skipped-file-saves-short.md), and [one that changed within a second](bugs/rsync-same-second-keeps-a-stale-chip.md). Only the writer knows, so we ask it.

## Options

| option | what decided |
| --- | --- |
| more rules on times and names | Each fix had brought the next bug. No rule can tell the pairs apart |
| a list of sizes | It misses a FITS table that is filled in at its full size |
| a format of our own, with the id, the predecessor and a checksum | It would also order a survey's first exposure, but every pipeline would need our program |
| **the output of `sha256sum`, and a last line `end`** | One line of shell in any pipeline. `end` answers the old objection that a list can be read half written, and `&&` withholds it if a file could not be read |

## The bytes that are hashed are the bytes that are parsed

The readers map their file. Hashing before parsing, or before and after, lets through a file that `rsync --inplace` changes in between, or changes and changes back. Hashing the mapping has the same hole, since it is shared.
Reading into memory would bound a file's size by the heap. So each file is copied to the temporary folder while it is hashed, and the copy is parsed. `SealTest` flips a flux in place as fast as it can while the file is read.

## Decisions within it

- **An entry's own seal outranked `--chips`,** so as not to stop sealed folders that are divided by something else. That lost chips, and [is reversed](wholeness.md).
- **Links are followed,** also out of the watched folder. The hash shows that the bytes are the writer's, wherever they lie.
- **A table that the seal lacks makes the entry wait.** It may be a stale file, or the seal may be stale, and to drop it could lose rows. Other files, such as logs, are never read and do not count.
- **Markers, renames and quiet stay, as promises.** The watcher no longer tries to check them. It keeps the signs that cannot mislead: a file that is open for writing, and rsync's time of 1970.
- **A lost exposure needs no seal.** The log has its content hash, which says more. That also lets a folder of release 3 go again after a restore.
- **Order is still judged by names and numbers.** A seal says nothing of the exposure before it.
- **inotify went with the renames.** The names are read when the folder's time moves, and 200 sent entries are examined at each look, so that a name that is used again is noticed.

## One chip's crash

With a seal for each chip, a dead writer held every later exposure, and its late file then met a 409 and held them again. `--chip-deadline` counts from the last thing that came for the entry, on the watcher's own clock.
Counting from the first would give up the slow chips of a crowded field. It is a promise, because a copy that stalls looks just like a writer that died; the bound of a tenth limits what a broken promise costs.

Which chips went is decided by timing, so it cannot be derived again. It is synced before the upload, and the cluster's `missingChips` overrules it, which covers a lost log. The choice is kept with the exposure's time, since names may start again on the next night.
A chip whose seal is whole but whose bytes differ counts as unsealed: its writer has begun again, and died.

## What no seal can do

- A writer that seals a short exposure has it saved short. So has one that seals twice, if the first seal and its files arrive first.
- An earlier exposure of which nothing has come cannot be seen, unless its number shows the gap. That leaves a survey's first, and names without a counter.
- Coverage with a seal of its own may come too late, unless `--coverage` or the exposure before says that it is due.
- Plain `rsync -a` may never replace a stale file of the same size and second. The entry then waits, and the message says to copy it again.

## Evidence

`CopyModelTest` lands files in any order, cut, zero-filled or stale, all with one time, and `RsyncTest` runs up to two real rsyncs with ten sets of options, and kills them. Both restart the watcher and roll the cluster back.
With the comparison of hashes taken out, 5 of rsync's 6 seeds fail. At first only 1 of the model's 20 did, since its entries were seldom whole but for one fault; it now copies most files soundly, and 9 of 12 fail.

Hashing costs nothing that shows. On four cores, 200 chip files of 50 rows were saved 0.5 to 0.6 s after their seal, as they were after release 3's marker, and 300,000 rows after 1.0 s against 1.5 s. Each is a single run.
With 40,000 other files in the folder, an idle watcher took 9% of a core.

We expected the package to halve. The rules on rsync's times, renames and formats went, but the rules of order, the check of unsealed chip files against the past, and the reading of chips from names all still protect someone.
With seals, the deadline and receipts, it is larger than before.
