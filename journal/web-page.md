# The web page, and ranking outbursts

## The problem

Tried in a real browser, the first page failed four of six jobs. It gave no verdict on the night, read only decimal degrees, had no list of
candidates, and replaced whole tables each second, which dropped focus and selection. Its charts were drawn at 1,300 pixels and scaled, so at 390 a light curve
was 92 tall.

## The plotting library

It had to come as a Maven artifact, so that a node serves it and the repository holds no copy, and to run under the page's policy, which forbids inline styles and markup from strings.

| option | verdict |
| --- | --- |
| Observable Plot | The first choice, as the shortest to write. The build could not fetch its WebJar of 0.6.17 |
| uPlot | Not tried. It draws on a canvas, which a test cannot query, and has no map projections |
| **D3** | Chosen: 280 kB, SVG, with scales, axes, a brush and projections. Charts are redrawn at their true width, so labels stay 12 pixels |

## Focus and selection

Holding back every update while the reader has a selection would let a forgotten one hide a breach. So the page is patched in place, by rows' keys, and only the
two lists whose rows can all go at once stand still, and say so.

## Ranking outbursts

No score is stored. Computing one reads the object's whole history, so a list over past nights is a replay of them.

| option | verdict |
| --- | --- |
| The browser replays with `where=outburst > 0.15` | Not built. Every reader and every reload would pay for the whole replay |
| Replicas score each exposure as they apply it | Not built. It reads every history on the main job's path, even if nobody looks, and adds stored state |
| Search only each field's latest visit | Not built. It is cheaper, but loses a candidate that has since been missed or has dipped |
| **The node keeps each night's best 100, and searches while asked** | Chosen. Merging the nights' lists is exact, since an object among the best 100 is so in the night of its best alert |

On three nodes of a 32-core machine at a load of about 80, a first search of 2.4 million alerts with histories of about 60 took 14 s and 25 core-seconds of all nodes.
Each later request took 6 ms. By proportion, a night of 50 million takes five minutes the first time on each node, and more from cold disks. That is the
weakness: the list fills slowly, newest night first, and a restart forgets it. Keeping it on disk would be the next step.

While 120 exposures were saved and the leader was killed and restarted, all 280 finished rankings from the three nodes equalled those worked out from the stream.

## Keeping it true while the survey moves

Rows of the ranking kept their light curves for as long as their best alert stayed the same, so counts and dates went stale under a new heading. The curves are now
fetched once for each exposure that the heading names, and cut at it. Each night was also marked as searched only up to the last exposure, so a new one made all
nights unsearched, at one read of the register each. One read of the new exposures now carries all other nights forward. With an exposure every 2 s, a search
of 180 nights never went back, and all 225 rows that were compared with look-ups agreed.

Tables hid their columns by the window's width, though a panel may have a third of it. They now do so by their own panel's, in two steps.

## Wrong guesses

- The page first timed a waiting exposure by its own running clock. With its node dead, that would have declared a breach that nobody saw. Counting only up to the last status still forgot the wait at each reload. The page now has no clock, and takes the oldest wait from the node. Later exposures count only once they are published, so an overdue exposure turns the verdict red by itself.
- A test with a true breach takes over a minute, so the suite has a proxy lengthen a wait. A true one, made by freezing a tile's only replica, turned the verdict while the exposures still waited.
