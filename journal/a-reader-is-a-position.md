# A reader is a position

This is part A of [delivery at any lateness](delivery-at-any-lateness.md). It replaces [the convoys](convoys.md), and the rules that herded them.

## The problem

Streams at one position travelled together, and shared the sift and the building of their alerts. Whoever fell out paid for both alone, so sixteen classes existed to keep streams together, or to make one wait for another.
With heads in a log and histories in a spool, nothing should be gained by travelling together. The task was to make that true, and delete the rest.

## What was chosen

| question | chosen | not chosen, and why (by reasoning, unless it has a figure) |
| --- | --- | --- |
| What outlasts a sheet? | Its keys, at 24 bytes a row, and each filter's rows. A reader needs nothing else to order its alerts | Picks for each stream, which needed an allowance, and a rule for leaving the convoy |
| Under what name are hits stored? | The filter's entry in the index. Whoever has a sheet loaded has it sifted again | The filter's form, as designed. A filter that was away is in no sift of the sheets that it missed, under any name. A crowd that returns is in the index before it reads, so it costs one sift a sheet |
| Costly and broad filters? | They scan in their client's time, and store the result for their equals | Letting a costly filter with copies into the index: two copies would slow everybody |
| How do readers that start apart find the same sheets? | Spans are remembered, and a later reader takes the same | Cutting at fixed ids. A live reader cannot wait for the rest of its span |
| 5,000 filters, of which few have hits? | They sleep, and one watch looks for all at an exposure | Waking each: 100,000 steps a second at the quickest cadence |
| Are chunks shared? | Only among those who take the same many rows | Merging narrow orders by row, as the stock did. The spool makes a row for a microsecond |
| Are chunks held? | Yes, and none is begun while the held ones fill the memory | No holds, as designed. Then nothing bounds what is built and not yet sent |

## The order of reading

The design had one queue, oldest first. Live streams cannot be in it, since a stranger who keeps reconnecting an hour back would always be the rear. So we first gave live streams a fair queue, and the others the oldest first.

These are single runs of `bench scattered --cold --interval 0.53`, on one node of two cores and 1 GiB, with no reader checked. The readers come back at 90 s. The disk left the spool about 350 MB, where the fields have 550.

| build | calm: core-µs an alert | 10 to 40 s after the return: MB/s, of 530 in calm | core-µs then |
| --- | --- | --- | --- |
| positions and the spool, with heads still asked for by key | 21, and late already | 8 to 12 | 920 to 1,400 |
| with [heads as pages](pages-from-end-to-end.md) | 15 to 16 | 14 to 34 | 320 to 740 |
| with the first four changes below. Other work left the node 1.2 to 1.8 cores | never calm | 136 to 177 | 46 to 66 |
| the same again, with 1.4 to 1.7 cores | 21, and late already | 110 to 168, and 40 to 50 later | 51 to 75, and 250 later |

**So the first two were far worse than the convoys,** which had kept 0.40 of the rate. A stream is live for up to a minute, so two fifths of the crowd were in the fair queue, at forty places.
Each read its 50 scattered rows from the cold store, until its sheet was bought, and the spool lost that before the next reader's turn. Its index holds seven of these sheets on disk, and its memory three.

1. Live streams that trail by over 5 s have a queue of their own, oldest first. The rear then sweeps the crowd along, and needs only a window of the spool.
2. A turn is charged its real time. By its bytes, a miss that read 27 MB counted for 0.3, and the clients' quarter took nearly all.
3. A miss counts for those who wait behind it, so a crowd buys a sheet at once.
4. A crowd has a sheet's pages loaded again once. Each filter had read them all, which was a quarter of what the node allocated.
5. A client's own turn buys no sheet, as nobody follows there. In the simulation the crowd's cost went from 3.7 to 3.2.
6. The cache of late sheets is halved, for the collector's sake.

We have no figure for each of the first four alone, and no real run of the last two. `CatchingUpTest` has this crowd, with no room for files: it costs one reading for each of the two queues, and 0.6 for the clients' quarter, where 6.7 would be spent apart.

**The benchmark's aim is not reached.** In the last run, heads took 0.5 cores and the collector 0.47, with 370 MB live in a heap of 512. Every reader was behind by then, and so gave way to both, and to the other work.
Reading for them got 0.2 cores. We could not tell how much of that is the node's own fault.

## A crowded exposure became dearer

With 400,000 rows and 300 filters on three nodes, `GroupsBench` took 0.9 s and 11 core-seconds before the spool, the positions and the pages, and 2.5 s and 33 to 41 after them, on another machine.
We have no profile: our two runs were starved. By the code, every node bought every sheet, and so read and spooled all rows where its filters wanted about a quarter. The stock had read just those.
Streams on time now buy only the rows that the sift found, unless one takes every history. In `ManyStreamsTest` that is 39 rows where it was 550. **The benchmark has not been run since.**
The next suspect is the spool's one lock, which each row passes three times.

## Wrong guesses

- **That oldest first could order all late work.** In a backlog everybody is late, and a filter then stood behind the slow whole stream, which is the very wait that was to go. Narrow and shared chunks now wait apart.
- **That a reader which lets go of its orders will be woken by its socket.** It had been waiting for an order, and so listened to nothing. The new test of a scattered crowd found one that hung for good.
- **That nothing need be written for streams on time.** While a prompt whole stream is late, the filters ahead of it read what it will want, and a node that could carry one reading but not two never caught up. Their readings now go to files meanwhile.
- **That only whole streams need share chunks.** The stripes of a broad filter each made all of its alerts.
- **That a test's ratio means what it says.** `StarvedQueriesTest` failed because the whole stream had become an eighth quicker. Mending the filter's side closed [an old bug](bugs/tests-failed-on-a-starved-machine.md).

## What remains

[Blocks](blocks-for-late-readers.md) have since taken up this list.

- Run `bench scattered` on cores of its own, and with a disk that lets the spool hold its fields. Three nodes, fields that never return, and uploads at twice the capacity have not been run at all.
- A filed history takes 160 bytes of heap, where an index by sheet and row would take 4. That is why the spool holds seven sheets at 1 GiB.
- Streams that are behind give way to the making of heads that nobody wants yet. When no stream is live, they should not.
- `Loan` still lends memory to rendered blocks, and sheets still have two caches.

## Beside the convoys, on quiet cores

We ran `bench scattered --cold` on one node of two cores, at the last commit with convoys and at the end of this work. Three cases ran side by side on one disk, each from a copy of a loaded folder. No reader was checked.
Each figure is one run. Two more of each failed at both commits with "no leader with a majority", probably because of how we put the folder back. The readers return 50 s behind.

| interval; memory | build | calm, core-µs an alert | rate against calm, in the first 30 s | the rear's lag then | later |
| --- | --- | --- | --- | --- | --- |
| 0.7 s; 1 GiB | convoys | 17.1 | 0.25 | 54 s | our time limit cut it |
| | positions | 17.3 | 0.25 | 58 s | 70 s behind after 70 s, at 0.39 |
| 0.53 s; 1 GiB | convoys | 15.7 | 0.15 | 61 s | our time limit cut it |
| | positions | 15.4 | 0.26 | 63 s | 79 s behind after 70 s, at 0.34 |
| 0.53 s; 4 GiB | convoys | 9.3 | 1.41 | 12 s | on time after 40 s |
| | positions | 9.7 | 1.20 | 31 s | on time after 60 s |

So positions have gained nothing yet. At 0.7 s and 1 GiB they are probably worse, since an earlier run of the convoys was only 20 s behind after 100 s. With the default memory both recover, which points at what the spool and the sheets can hold.
