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

`WholeCamera` holds the evidence, which the manual lists. Two kinds let the guide's command run on without a step: a coverage of the camera that is named for the file,
and another exposure with the same layout of tables and rows on the whole camera. The watcher logs the second as `LAYOUT CHIPS held`, which 4.0 passes over. While an entry waits, it searches the sent ones for more, 0.2 s at each look and once in all.
A name can raise a doubt, and [is never evidence](bugs/part-with-a-plain-name-passes.md).

## Wrong guesses

- That the last entry in the log shows a form of name to be whole. A log of 4.0 may hold just the file that was saved short. Only rows count.
- That any word before the exposure's id is safe. `north7.csv` and `a7.csv` are parts.
- That `2.csv` is safe where the id is 2. The old tests caught `e2/2.csv`, so that holds only directly in a watched folder.
- That `e7.csv` is safe for `ingest`. It may be given as `out/*/e7.csv`, with a folder for each chip.
- That a step in the changelog suffices for `dia_7.csv` and `e7/sources.csv`. An independent test showed upgraded and standby watchers stopping at the first cloud.
- That fewer absent chips than any raft has cannot be a raft. Rafts are of unequal sizes, and a few quiet chips held whole folders. The count of files now decides.
- That a list of plain names can be made safe. Each test found another word, and the list is gone.
- That no part has nine tenths of the chips. Guiders may have a file of their own.
- That one wide table vouches for all of its form. It let an unsealed `part-0.csv` through.

## What a seal has to mean

A pipeline that seals one file for each exposure, or for each chip, must run unattended, and cannot wait for the next exposure. In each case below a second reader built such a pipeline whose folder, options and past are the same, byte for byte,
as those of one that has more to come. No rule can send the one and hold the other, and no wait is long enough.

| what is on disk, with no other part yet | the sound pipeline that writes the same |
| --- | --- |
| a first piece with a plain name and rows on every listed chip | one file an exposure |
| the same with fewer chips, after such a file has had them all, or with the camera's coverage named for it | the same, under clouds |
| without `--chips`, a first part with a plain name | the same, with a smaller camera or clouds |
| for every listed chip a first file, with a plain name or a partition's `part-0` | one file a chip |
| a sealed folder in which an unlisted chip's empty table makes up the count, under names in no order | one file a chip, of which one is quiet |

So the manual states that a file which is sealed by itself holds a whole exposure or whole chips. A part that comes later is kept, holds the queue and so raises the alarm.
If it had other chips, or was a chip's further file, later files of that layout wait. A loose file with the same chips teaches nothing, since a second take of an exposure looks the same.

## Cost

Under `--chips LIST`, a cloudy whole file with none of the evidence waits; `--chips any` ends that. So does a sealed folder of rafts with a quiet chip, until one has had them all. In a backlog, the watcher also reads the next entry's first row.

## Evidence

`WholenessModelTest` draws from 21 layouts, three ways of sealing, ids or none, stray files, quiet, late and dead chips, late coverage and restarts. On 4.0, 72 of its first 120 runs failed, most for an exposure that was saved short.
The suite runs 80; `-Dwholeness.seeds` gives more.

A second reader found holes in that test. It now checks the last message against the causes that the visit has, demands that a deadline fires and that a load has every visit, and gives loads coverage.
That showed [two wrong causes](bugs/watcher-names-the-wrong-cause.md), and a load that missed the quiet chips beside a lone `detector=0/part-0.csv`. With those mended, 260 runs pass.
