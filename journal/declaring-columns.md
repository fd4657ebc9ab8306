# Declaring columns, and getting their values in

The ledger already fixed each exposure's columns as it saved it ([editions](editions-and-receipts.md)), and every store copied a row's values without knowing them
([one kind of row](one-kind-of-row.md)). What remained was the declaration, and the senders. Both can make a mistake that lasts for ever: a column is never removed, and an exposure that is saved without a value cannot gain it.

## A declaration is one entry

A rider had an entry of its own. A command with three columns could then leave one behind, by a clash or by a change of leader, or an exposure could fall between them. So `Ride` holds a list, and is applied whole or not at all.

The check is in two places. The ledger refuses what depends on its state: a name like a declared one, and the 129th. The route refuses the names that other tables use. That list grows with each release,
and all voters must apply an entry alike, so it must stay out of the ledger. Names are compared as tables compare them, without case and `_`, or a header `FLUX_ERR` would fill two columns.
An alias of a field, such as `psfFlux`, may be declared, and then gives both.

## A sender that re-encodes can lose a column in silence

`ingest` and the watcher read any format and upload Avro, with just the columns that they know. If a column is declared between their question and the save, the cluster finds it absent and stores nulls.

| option | why not |
| --- | --- |
| Upload every numeric column | A table of 100 columns would cost a survey that declares nothing about ten times the bytes. A bad value would be found only by the cluster, after earlier exposures were sent. And the watcher's log needs the content's hash, which depends on the columns |
| Ask before each upload | It narrows the race and does not close it, and puts a far round trip before each exposure |
| **Name the columns in the upload** | Chosen. `columns=` becomes the upload's terms, which the ledger checks as it applies `Save`. A wrong foresight is a 409, and the files are read again |

The question runs while the files are read, under the last answer, so it delays nothing.

Which columns count depends on the exposure's id: a saved one has those of its time, and a lost one those of its receipt, in that order. Files without ids are numbered only after they are read.
So a sender reads under a guess, numbers, and reads again if the guess was wrong. A fault under the guess leads to a reading with no columns, since an old file may hold junk in a column that did not count then.
Keeping each row's faults by column would spare the second reading, but every check of an exposure would have to wait for its number. Only a folder that spans a declaration pays, so it was not built.

A hole was found on the way: below the feature level the ledger checks no terms, so `columns=` could have put values into an exposure of recipe 2. The first fix answered 503. The simulation showed that
this never ends after a go-on to before the upgrade, for a sender whose guess is from after it. It now answers that no column counts.

## A mirror's columns

A mirror hears of columns by a poll, and gets rows by another way. Reading that code showed four faults, once alerts depended on the columns:

- A row could overtake the news of its column, and the mirror could be killed between the two writes. It now takes columns from rows too, and syncs them before the rows.
- An upstream with another history could replace the columns of a mirror that held the only copy of the old one. News counts only if it has all the columns of the mirror's own rows.
- A mirror never forgot a waiting rider. After a loss, `x:float` could wait beside its successor `x:int`, and a promotion would have declared both.
- A backup of a mirror whose register was ahead of its tiles dropped the riders of the rows between. They now wait again, as in a promotion.

A run with 3,315 withdrawals found a fifth, which no reading had. The feed sends an exposure's row in a header of each slice, and a mirror reads 8 KiB of headers. So every mirror stopped for ever
before an exposure with many riders, saying that its upstream "is not HTTP". The simulation's feed has no headers, and could not show it. The header now leaves the riders out, and the news is cut after a thousand.

## The founding entry

A restore founds the log with all riders so far, and an entry holds 1 MiB. A withdrawal takes about 120 bytes beside its reason, so some thousands would fill it, and the restored cluster could never start.
They now lie in the founding's payload, which is cut into chunks.

## NaN

"Bit for bit" does not cover a NaN's payload. An exposure's content takes all NaNs alike, since text cannot carry one. If the payload were kept, a resend in another format would be the same content with other alert bytes.

## The simulator's columns

They are drawn from random numbers of their own, after the exposure is made, so every other value of a seed stays. The rates of mistakes are chosen to be plausible, and are not fitted to a real survey.
`ssObjectId` stays below 2^31, so that a table survives pandas' default of reals for a column with gaps.
At first an asteroid kept one blended neighbour for life, so six asteroids passed a test for a host 73 times. Its template is now drawn at each visit.

In a simulated year with two visits a night, a same-night trigger passes 14,423 alerts, of which 100 are supernovae. `ssObjectId` and `reliability` leave 1,680 with 97, since a tenth of the asteroids are not known.
A cut on motion (`separationArcsec < 0.25`, over 30 s) left 812 with 75. Asking for a faint host leaves 86 with 40, and is the manual's recipe.

## Memory

Eight uploads at once of 128 doubles a row, each just under the limit on values, were followed by one of the most rows with four doubles. No node ran out of memory. An upload ten rows past the limit got its 413 within a second.

| `memory-mib` | nodes | rows of 128 doubles | most resident, MiB |
| --- | --- | --- | --- |
| 512 | 1 | 7,257 | 537 |
| 1024 | 3 | 16,934 | 891 |
| 4096 | 1 | 74,999 | 2,848 |
