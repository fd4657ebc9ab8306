# The first seconds of a stare

## The problem

At 20,000 detections five times a second, with histories of 1,000 and 2,500 filters, three nodes of eight cores waited 6.8 s with idle cores. The same cluster, played a second time, waited 0.32 s.
So the load fitted, and the start did not. The cluster had loaded 1,700 visits with nobody subscribed, and the first exposure came a second after the subscribers.

We scaled that to three nodes of three cores, 7,500 detections and 1,800 filters, with 2,048 MiB each. Figures are single runs on cores of their own, in a virtual machine whose other cores were busy.
Repeats of one build differed by up to twice, so the profiles count for more than the waits.

## What it was

| each change, on top of those above | evidence | worst wait, s |
| --- | --- | --- |
| before | | 1.45 and 2.9 |
| keep compiled code | The JVM drops code that lies unused, after a time that follows how fast the code cache fills. Just after a start its log gave 25 s, so the rehearsal's delivery code could go while the visits were loaded | 0.90 |
| mend a race | A sheet counted as loaded before it was sifted and cached. A part's convoy took it for a dropped one, and listed it again with lengths: 4% of the time, and some chunks in the lane of replays | not timed alone |
| less inlining | The optimizing compiler took a quarter of all time. With a depth of 6 and `InlineSmallCode=1000`, 6.8 core-seconds in place of 11.1. We kept a depth of 9 | 0.96, against 0.99 |
| rehearse a real stare; prime the states | Walks for heads fell from 9.5% of the first two seconds to 1.4% | 1.02 with 1,536 MiB, and 1.17 while profiled |
| hot at the first use; [pages outside the heap](stare-under-pressure.md), from memory that is touched at the start | A history that is not hot cost about 240 µs, read alone from every level, and each was read twice | 0.44, and 0.84 with 1,536 MiB |

At full size with 5,000 filters, on a slower processor, the first exposures went from 1.1 to 2.6 s to 0.6 to 1.1 s. Compiling still takes 16 to 18 core-seconds of the first twelve seconds there.

## Wrong guesses

- **That the owners' missing states were most of it.** They were a tenth of the first two seconds. They do lie on the first exposure's path, since nothing is sent before its heads.
- **That quotas held it back:** the lane of replays, the chunks in flight, the memory of blocks. At this scale the cores were nearly full in every tenth of the first second.
- **That the rehearsal had long histories.** It had piles of twins for that, but a pile founds many objects. No history was ever hot, and the first real one loaded a class that threw compiled code away.
  It now plays 330 small exposures, the last 120 to 63 subscribers in several formats. That makes a start about 2 s longer on eight cores, and 5 s on three.
- **That every method should be profiled and compiled in full** (`Tier3DelayOn`, `Tier4LoadFeedback`). The queue had not drained after 45 s, loading cost 262 core-seconds against 203, and the wait was the same.
- **Allowing traps again** gave 1.83 s against 1.45, and more compiling.

## What is primed, and what is not

An owner makes states unasked only when two exposures in a row share a field, no exposure has come for 0.3 s, and nobody has taken heads for 15 s. It uses one thread, reads no history from the disk, and stops at the next exposure.
So a backlog pays nothing.

A pointing makes no states. It does not say which objects will be detected, and all the states' memory holds a fraction of one crowded field. Nor are histories made hot in advance: which node sends an object is up to the subscribers, and a node holds half of this stare.
