# Whether an exposure has all its chips

## The problem

A [seal](seals.md) shows that its files are finished. Release 4.0 also took it to show that the exposure had no others, unless the file's name matched a pattern for parts. Three places judged that, each in its own way:
the watcher by names before reading, the watcher by rows after it, and `ingest`. Independent tests saved one chip of four in 11 layouts of 11, and dropped a sealed chip for a digit in a stray file's name.
Every earlier pass had added a pattern, and every next one found a name that it missed. The default was the fault: a name that nobody had foreseen meant "whole".

## Options

| option | what decided |
| --- | --- |
| more patterns for parts | `e33_a.csv` and `north/e7.csv` have nothing to match |
| under `--chips`, every exposure must show every chip | Never wrong, but the guide's own command has `--chips 0-199`, so a pipeline of whole files would stop at its first quiet chip |
| hold only files with rows on one chip | A sealed raft, or half of the camera, is still saved as the exposure |
| wait some seconds for a second file | It delays every cloudy exposure, and a slow chip outlasts any wait |
| join loose files into one entry by their rows | The sent log, the order and late files all go by an entry's name. Such files wait instead, and the message says to use a subfolder |
| **count chips from the rows, and let a table lack some only on evidence** | What nobody foresaw now waits |

## The design

`Wholeness` is the one judge, for `ingest`, the watcher and `load files`. `resend` takes a node's own checksummed copy of what was saved, so it has nothing to judge; nor is a lost exposure that matches the sent log judged again.
`Readiness` says only which files are finished, and which chips have none at the deadline. The judge checks those names against the rows.

`ChipCensus` counts. A table with no rows, or a `.missing` file, has only its path. The tables with rows show which number in such a path is the chip, so `e7/3/part-0.csv` needs no pattern.

`WholeCamera` holds the evidence, which [the manual](../docs/reference/ingest.md#all-its-chips) lists. Two kinds are new, and they let the guide's command run on without a step: a coverage of the camera that is named for the file,
and an earlier exposure with the same layout of tables and rows on the whole camera. The watcher logs the second as `LAYOUT CHIPS held`, which 4.0 passes over, and learns it from saved entries if its log has none.
Names still count, as a list of what may go: `e7.csv`, which leaves no room for a second file, and sealed ones such as `dia_7.csv`.

## Wrong guesses

- That the last entry in the log shows a form of name to be whole. A log of 4.0 may hold just the file that was saved short. Only rows count.
- That any word before the exposure's id is safe. `north7.csv` and `a7.csv` are parts.
- That `2.csv` is safe where the id is 2. The old tests caught `e2/2.csv`, so that holds only directly in a watched folder.
- That `e7.csv` is safe for `ingest`. It may be given as `out/*/e7.csv`, with a folder for each chip.
- That a step in the changelog suffices for `dia_7.csv` and `e7/sources.csv`. An independent test showed upgraded and standby watchers stopping at the first cloud.
- That fewer absent chips than any raft has cannot be a raft. Rafts are of unequal sizes, and a few quiet chips held whole folders. The count of files now decides.
- That one wide table vouches for all of its form. It let an unsealed `part-0.csv` through.

## What stays open

- Without `--chips`, a sealed file whose name shows no part is taken at its word, unless the next entry already holds more of its exposure. Holding it would stop every pipeline of whole files that states nothing.
- With `--chips`, three rare parts still pass for whole: `ingest north/e7.csv` with rows on several chips, a watched file with no `chip` column whose only counter is its chip in four digits, and one with no such column that is named like `north7.csv`.
- [A sealed part that is named like a whole exposure](bugs/part-with-a-plain-name-passes.md) passes.
- A chip of several files, each with its own seal, counts once the first is there.
- A quiet chip in a folder of its own gives no limits, as in 4.0. Giving them would change the content of exposures that are saved.

## Cost

Under `--chips LIST`, a cloudy whole file with none of the evidence now waits; `--chips any` ends that. So does a sealed folder of rafts with a quiet chip, until one has had them all. Behind a file that may lack chips, the watcher reads the next entry of a backlog twice, unless the names are like `e7.csv`.

## Evidence

`WholenessModelTest` draws from 20 layouts, three ways of sealing, ids or none, stray files, quiet, late and dead chips, late coverage and restarts. On 4.0, 72 of its first 120 runs failed, most for an exposure that was saved short.
In 320 runs on the first version of the new code, none was saved short or twice. The suite runs 80; `-Dwholeness.seeds` gives more.

A second reader found holes in that test, which are not mended yet. Its check of a wait's cause matches any earlier message. A load that omits visits passes, and loads have no coverage. A deadline that never fires passes.
It also accepts "no valid rows" where a chip is missing, which is the wrong cause.
