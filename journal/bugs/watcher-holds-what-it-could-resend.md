# watcher-holds-what-it-could-resend

**Found by** reading how the watcher sends lost exposures again, and by cutting its log at every word before a loss. In five cases it held files that were just as they had been saved.
In the first three it said that they differed, and named deleting the log as the way on, which gives up the receipts.

| case | cause | fix |
| --- | --- | --- |
| the loss came while a table of several exposures was being sent | The log had to vouch for all of the table | A table that agrees with the log as far as that goes is sent under its seal |
| entries had not come in the order of their names, as fields' names do not | The queue was in the order of names | Lost entries go first, by their ids |
| an entry went without a chip, and a later night's had its name | Only the newest choice of each name was kept | A lost exposure's choice is found by its name and time |
| a `.skip` for a gap in the names had been tidied away | The order was judged anew | An id that follows the last saved one needs no judging |
| an abandoned `.part` of a late coverage lay there | It was no longer in the past | Unfinished files do not hold what the log vouches for |

A gap in the ids still needs its `.skip`, since another sender's exposure may have been there. At such a gap, and at an entry that was renamed, the order is that of names.
Our first fix went by the newest name of each id, and a link `latest.csv`, which has had them all, then blocked the queue.

**Test.** `ResendingTest`.
