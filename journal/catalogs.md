# Catalogues on the server

Most brokers' filters ask for a host galaxy, or leave out known variables. A watchlist held a million rows at most, lost their columns, and counted once for each stream.
The aim was 300 subscribers on 20 million galaxies and 10 million variables at the default memory, with Astropy's answers, and a crowded exposure that waits under a fifth longer.

## Where the time goes

`python/bench/catalogs.py` sends 400,000 detections in the galactic plane, up to half of them of known variables. The 300 filters are of four kinds, each with its own distances and thresholds, and together take about 200 MB.
The plain twins take the same shares by one comparison. The alerts have almost no history, so the plain wait is as short as it gets, and the ratio as hard. One node has six cores of a shared machine, whose other cores were busy.

| medians of ten rounds | first alert | half of the subscribers | 90% | the last | core-seconds |
| --- | --- | --- | --- | --- | --- |
| with catalogues | 0.45 s | 1.35 s | 1.42 s | 1.44 s | 8.1 |
| plain | 0.35 s | 1.18 s | 1.28 s | 1.28 s | 7.8 |

That is 1.13 times. Round by round it was 0.82, 1.07, **1.40**, 1.14, 0.96, 1.18, 0.98, 1.11, 1.18 and 0.87. The two rounds before those gave **1.61** and 1.04: the warm-up has no catalogue, so the first meets cold code and reads both indexes.
Three nodes on nine cores gave 1.15 s against 0.99 s, or 1.17 times, in four rounds of 1.05, **1.28**, **1.26** and 1.11, after first rounds of **1.57** and **1.50**. Each node matches every alert for its own subscribers.
That run was cut short. So was an earlier one, which took idle nodes for busy, and had only its first rounds of **1.71** and **1.33**.
In the first round of each run, and the last of those that ended, all 300 filters passed just what Astropy's separations say of 3,000 sampled alerts.

The limit for the added work is about 0.3 µs an alert, or 0.02 s on six cores: 0.2 µs for its direction, and four searches that each test a dozen rows. The added wait is 0.16 s.
The node computes throughout, with 8 core-seconds for an upload and a wait on six cores. The files were in the page cache, so no time on disk was measured. There is no tail, since all subscribers end on the same last sheet.

## Each step

| design | wait against plain | a search, in ns: own radii, galaxies, variables |
| --- | --- | --- |
| Two trees of boxes, one reach of 120″, and matches kept in a sheet's columns | 2.28 | 1,000, 1,000, 2,300 |
| The matches outlast those columns | 2.00 and 1.98 | the same |
| A list of the tiles near the last alert ("Keep each sheet's matches, and search the tiles near the last alert first") | not run | 480, 560, 950 |
| A list of the rows near it, reaches from 8″, one direction for all searches, and columns shared among distances | 1.16 and 1.13 | 115, 125, 350 |

The waits of the first row, and the first of the second, were taken without letting the node rest before each exposure, and some runs had a profiler on. The searches were timed alone, on one core.

- **A wrong guess:** that the sift matched each alert once. A sheet holds its columns by a weak reference, so each collection lost the matches, and the broad filters' scans did six times the sift's work. They now lie in the catalogues' cache, under the sheet's identity.
- **Another:** that a tree's 23 levels were cheap. Each is a branch that cannot be predicted. Alerts come in the order of their cells, so one descent can serve dozens.
- **One reach for all** made the lists of a dense catalogue too long, so stars now get 8″. A search without any reach would be shared best, but an alert far from all rows then needs hundreds of tiles. That was not built.
- **`NAME.column` is null beyond its call's distance,** so 75 distances made 75 terms, and the sift worked out each for all rows. In an AND with that call the column may as well be the whole reach's, which all share. This was not timed apart from the lists of rows.

## What stands in the way

In the last profile, which includes the check's replays, three quarters of the filters' time is in broad filters that scan a sheet alone. Each copies and compares a whole column of separations.
A scan also reads a page that is not cached on a sender's thread, so a stuck disk can hold such threads. Neither a cold disk nor a stuck one has been tried.

## Keeping the files

| option | why not |
| --- | --- |
| Exposure files | They are named for an exposure, and deleted by its watermark. Only voters keep them, and every node needs a catalogue |
| Shards of the store | The stream server's filters would ask other nodes for each sheet |
| One large file | It needs its own resumable upload, copy and repair |

So a catalogue is small files named by hash, and one loop, `CatalogShelf.fill`, serves peers, mirrors, backups and restores. The price is a whole copy on every node: 1.1 GB for these two. Adding them to three nodes took 45 s and 16 s on a busy machine.

Tests found two faults in the keeper. Files that were vouched for after the declaration stayed for an hour after a removal, and a folder that was deleted under a running node was never made again.

## Identical watchlists

They shared one tree already, but each stream paid for it. The oldest now pays, and passes that on. Evicting it frees nothing, so a newcomer is refused until there really is room. Forty streams with the same 400,000 rows stayed open on one node.
Each is still parsed for its stream, and names for `matches=true` are not shared.

## The recipes

The first query of the manual, by `rise180`, gave 8 outbursts in its 100 rows. Five conditions by `templateFlux` were 62% to 97% pure on the same simulated survey, and the manual has the best. On another seed it was 100% pure and 80% complete.
The simulator has no galaxies or kilonovae, and adding them would change what every seed gives. So the tests make them up, which flatters those two recipes: hosts are as far as makes their supernovae ordinary, and no active galaxy varies.
On 20,267 real detections of ZTF, the condition for fading and red passed the same 21 alerts as NumPy (`python/tests/check_fading.py`).

## An independent trial

A tester who had written none of it compared 336 filters with a brute force, and tried 92 untidy or bad files, a wipe during an add, damage to all copies, a backup, a mirror and a promotion.
Seven filters of radius 0 differed, probably by the tester's own tolerance at the poles, which nobody has confirmed. Two small faults remain:

- A mirror's topic whose catalogue was replaced stays stopped after a restart, as it should. But the log then says "The survey has no catalogs", which is false.
- Repeated backups into one folder keep the files of catalogues that were removed.
