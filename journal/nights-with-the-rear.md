# Whole nights with the rear

## The question

[Release 5's nights](nights-of-release-5.md) ran on separate machines, and one of three never recovered from a shortage of cores. [The rear](the-rear.md) is meant to cure that, but has only had nights of half the size on one machine, where 5.0.0 did as well.
At full size, with real links and 200 readers on one survivor, are all on time within 120 s of the shortage's end, in three nights of three?

## The answer

**All three nights recovered, and two within the aim.** They were on time again after 136, 38 and 61 s, where release 5 took 163 s, 73 s and for ever. In the slow one a host took 35% of a survivor's cores throughout the recovery. All 900 streams were right.

## The method

It is that of release 5's nights, with `FarNight` as it stands, at 55b15b6a. Three nights with their own seeds ran side by side, each on three virtual machines of eight cores and a sender of two. No 5.0.0 ran beside them, so its figures are from another day and other hosts.

One thing differs. The node that was to be lost had no readers, and the survivors had 200 and 100 all night. So the first half was harder, and no move of readers was timed.
The page cache was emptied every 19 s. Each stream had the checksum of what its filter selects from a replay, and the verifier found nothing in 1.1 to 1.2 million alerts of each night.

| night | steal on the survivors, % | median wait, s | backlog drained, s | the leader's loss, s | on time after the shortage, s | worst wait, s | exposures over a minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 13, 0 | 0.84 | 15.5 | 7.4 | **136** | **71** | 24 |
| 2 | 0, 0 | 0.82 | 19.9 | 7.8 | 38 | 36 | 0 |
| 3 | 0, 0 | 0.84 | 18.3 | 6.1 | 61 | 38 | 0 |

## Where the time goes

A node sends nearly nothing on one core, so 40 exposures wait when the shortage ends. These are shares of the machine that was last to recover, with its readers and tunnels.

| night | its readers | calm: busy, % | recovering: computing; in the kernel; on disk; taken by the host; idle, % |
| --- | --- | --- | --- |
| 1 | 100 | 33 | 22; 22; 6; 35; 12 |
| 2 | 200 | 50 | 39; 41; 4; 0; 14 |
| 3 | 200 | 47 | 36; 43; 3; 1; 14 |

With half of a machine free, 40 exposures take 40 s to make up. So nights 2 and 3 are at 1 and 1.5 times that limit. Once the lag shrank it did so steadily, and no late node stood beside idle cores.
The first night's host came back in its last 50 s and took half of that machine, and the wait then rose to 28 s.

The spool's files grew by 4 to 25 MB an exposure even in the calm, up to the 4 GB that they may take. By reading, those are histories: a field returns after 20 s here, which counts as a stare. They were dropped during the crowded run, at the survey's real cadence.
