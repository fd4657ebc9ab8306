# Streams that are behind must catch up

## The problem

In [the first whole night](whole-night.md#the-first-run-collapsed), streams that had fallen behind ran at 5% for eleven minutes, beside idle cores. We blamed the order of work and served them from the rear.
That did not explain the idle cores, and it did not cure the collapse: release 4.0.0 collapsed in both runs below.

## The reproduction

It takes six minutes and 2 GB of disk a node. Of 300 subscribers, each from its own address, 298 stop at scattered places in the first 50 exposures and come back after the 115th. Exposures keep coming each second, until the 240th.
One whole stream and one filter read throughout. `judge` checks every stream's count and checksum against a replay.

```sh
./skytile cluster up --dir c --nodes 1 --set memory-mib=1400 --set log-slack-mib=128   # of any release
night="scripts/run-class skytile.bench.FarNight --dir c --record record --seed 71 --scale 0.25 --past-visits 91
  --interval 1 --full 20 --exposures 240 --crowded 0 --outage 0 --addresses 1000"
$night past
$night --absent frozen hold crowd 1 298 &    # or disconnected. Wait for each to say "connected"
$night hold whole 0 0 &
$night hold filter 299 299 &
$night send                                  # with three nodes, --kill leader strikes just after they are back
wait; $night due; $night judge whole filter; $night judge crowd
```

The crowd prints its positions every ten seconds. Found a new cluster for each run, since a node rightly refuses to go on from an older copy of its folder.

Each row is one run, with nodes and readers on the same six cores of a busy machine. Builds ran beside parts of some. A node that keeps up sends 600 MB/s.

| build | the crowd | sent at its worst, MB/s | idle cores | outcome |
| --- | --- | --- | --- | --- |
| 4.0.0 | frozen | 43 | 2.4 | the rear fell from 116 s behind to 199 |
| 4.0.0 | disconnected | 40 | 2.3 | the rear gained 8 exposures in 120 s |
| a first rota, and caches that give way | frozen | 84 | 2.8 | from 114 s to 190 in 100 s |
| unmapped pages alone; a build took two cores for its first 45 s | disconnected | 168 after that | 0.9 | the filters caught up. The whole streams stayed apart, and the rear gained 33 exposures in 120 s |
| **unmapped pages and the rota** | frozen | 177 | 1.2 | all caught up in 90 s, and were right. The two that stayed waited 1.8 s at worst |
| the same, also gathering live streams | disconnected | 188 | 1.0 | all caught up in 100 s, and were right. The two waited 7.0 s at worst |
| **unmapped pages and the rota**; three nodes, and the leader is killed | frozen | 97 | 0.3 | [not while exposures came](#why-being-behind-was-still-dear). The two waited 3.2 s at worst |

## Why the cores were idle

The JVM's own "VM Thread" used 0.4 to 0.5 cores. In six dumps of 4.0.0, 27 of the 30 stacks of query threads were in `ScopedMemoryAccess.closeScope0`.
`jcmd PID VM.log output=FILE what=handshake` counted 1,700 handshakes a second there, and 3,300 in the third run, each with over 120 threads.

An alert's last limit needs the chips of earlier visits. When `ChipCache` cannot answer, the search opens a page of the register, and closes it at its end. Reading part of a file mapped it, to advise the kernel.
Closing that mapping is a handshake with every thread, and the JVM does one at a time. So all building for streams that were behind queued for one thread, however many cores there were.

A live node pays too, but a fifth as much. We take the reason to be that it works on one field at a time, and a scattered crowd on all twenty. We did not count the misses.

| option | verdict |
| --- | --- |
| **Read the register's pages without advice** | Chosen. A page has about 4 MiB at most, which bounds what the kernel may read in vain |
| Keep pages open | Not built. It needs a bound, and care when a page is replaced |
| Leave mappings to the collector | Not built. A deleted file would keep its space for an unknown time |
| Map a file only after some reads | Not built. It changes the first reads of every cold field |

All other files that are read in part belong to the store, which keeps them open. That holds only while they fit the [cap on open files](bugs/open-files-have-no-cap.md): past it, each that is closed costs a handshake.

**Wrong guess: the collector.** Caches filled 80% of the heap, marking never stopped, and we took the VM Thread's time for full collections. The next run of 4.0.0 logged just one.
By then we had built caches that shrink, by up to half, while over 60% of the heap stays live through a marking. That cut the collector's threads from about 1.2 cores to 0.45, and the node collapsed all the same.
It touches every cache, and a smaller `ChipCache` opens more pages, so it was not kept.

## The order of work

Release 4.0.0 had three rules, in two places. Streams that had been live went strictly from the rear, which let one client hold up all others. Chunks for those that began behind went by bytes, which keeps them apart.
A shared load had the rank of whoever asked first.

Now one `Rota` orders listings, sheets and chunks. Three quarters of the work go to the rear, replays last. A quarter is shared by address, then by forwarded name, then by bytes, so a narrow stream gets many turns for little.
We tried no other split. In `ConvoysTest`, eight whole streams reconnect two exposures apart:

| | built, in whole streams |
| --- | --- |
| by bytes, as in 4.0.0 | 5.7 |
| the rota | 3.5 |
| and the rear may order ahead whatever is pinned | 3.6 |
| **and all who wait for a chunk are granted with it** | 1.9 |

Without the last step, each member of a group was charged for the same chunk, so the shared turns came too often and pushed it out. We did not measure that step without the one before, which stays because
a stream that may order only an eighth of the free memory holds two of five fetches. The one that it should catch then runs just as fast, as the positions in 4.0.0 showed.

The price is that a far replay takes up to three quarters from other clients' replays, where they had shared by streams. Live streams are ordered as before.

## Why being behind was still dear

We repeated the last row with each node pinned to two cores, and profiled the survivor that had 200 streams. Its rear gained 0.1 exposures a second. A node that keeps up needs 0.7 cores.
We also overloaded a stare: `bench paced --detections 5000 --filtered 1200 --history hit --busiest 2500`, on one node of five cores and 2,560 MiB. There were five causes.

| cause | evidence | change |
| --- | --- | --- |
| Heads were worked out again, for each place at which streams were | After the stare's uploads had ended, 37,000 walks a second gave 0.7 GB/s | Sheets go to disk. Then no walk gave 3.5 to 3.9 GB/s |
| The collector | Caches filled 70% of the heap, the young generation was at its least, and collecting took 40% of the night's node | Three caches are halved while sheets are on disk. It took 0.3 to 0.5 cores, against 0.55 to 0.7 |
| The rear missed its turns | A stream had one order waiting, and placed the next only when one was ready. The two hindmost groups went equally fast | It may have four waiting, and order further ahead. In the simulation the first cut a reconnecting crowd's building from 3.5 whole streams to 2.7 |
| [Spare slabs](bugs/spare-slabs-stop-the-node.md) | 78 full collections | Some always stay |
| [A screen for each filter of a crowd](bugs/returning-crowd-scans-for-each-filter.md) | Half of the query threads' time | None in a crowd |

| where a laggard's heads come from | verdict |
| --- | --- |
| **Files, written when a sheet leaves the heap before a stream has sent it** | Chosen. Every place costs the same, and a node whose streams all keep up writes nothing |
| More trailing owners | Not built. The foremost laggard takes the states, so the rear walks. And a night's objects do not fit |
| A larger cache, outside the heap | Not built. A minute of 200,000 alerts a second is 3 GB |
| Always writing them | Not built. It would also serve a crowd that was disconnected, which now has its heads worked out once more. But every node would pay |

The price is that one stalled reader makes its node write about 250 bytes an alert, and halves those caches. We did not time that by itself.

**The second lane was not the cause.** With heads from files it sent 2 GB/s of the stare on under a core of query threads. It stays, and [live streams that trail](bugs/lag-past-heads-is-a-trap.md) get a rota of their own in the live lane.
Moving them to the second lane would have put them behind every stranger's look-up.

### The runs with these changes

Each is one run of the night above, in which all 300 streams were right. "The two" are the readers that stayed.

| case | nodes and cores | outcome |
| --- | --- | --- |
| The crowd freezes and wakes, and then the leader is killed. The rear still missed its turns | 3x2 | Both survivors' rears gained while exposures came, at last 1.7 and 2.4 a second. All had finished 44 s after the last. The two waited 1.9 s at worst |
| The crowd reconnects 100 to 150 exposures back, under a limit of 1,200 descriptors. Replays had no sheets on disk yet | 1x3 | The whole streams did not gain in the 90 s for which exposures still came. All had finished 129 s after the last. The two waited 1.3 s at worst |
| A cold night. The nodes have half of their cores for two minutes, and after 50 s the leader is lost at a crowded exposure | 3x2 | Until the loss nobody waited over 1.9 s. The lag then passed a minute. Other load took the cores again 50 s after they were back, so the recovery was not timed. The two waited 32 s at worst |
| The same, with a third of one core for the shortage's last 35 s, which held up publishing too | 3x2 | The filters caught up in about 80 s, and the node with 100 streams in 160. **On the node with 200, the whole streams stayed 115 to 145 s behind** for the 150 s that exposures still came, and finished 50 s after the last. The prompt whole stream was among them |

Only 64 replays are admitted at once, so for the second row we let the readers retry a 503 without end.

`CatchingUpTest` has these cases in the simulation. On 4.0.0 three of them fail, by how often the mean alert's head is worked out. The minute on half of the cores passes there too.

| | 4.0.0 | now |
| --- | --- | --- |
| frozen | 2.6 | 1.0 |
| reconnected | 2.7 | 1.4 |
| one of three nodes dies; each node asks for every head | 4.6 | 3.3 |

### One client beside another

On one of three real nodes, a client held 260 streams from up to 200 exposures back, half of them with filters, and got about 1 GB/s. Another read four short ranges, first alone and then beside those, and got the same bytes both times. This is one run.

| the other client's stream | alone, and cold | beside them |
| --- | --- | --- |
| whole, a replay | 1.8 s | 2.0 s |
| filtered, a replay | 0.9 s | 0.6 s |
| whole, 15 exposures behind | 0.7 s | 2.9 s |
| filtered, 20 behind | 0.4 s | 0.4 s |

New exposures reached it within 0.9 s.

## What is left

- **Filters ran ahead of whole streams,** which is why the survivor with 200 streams only held its lag. [That has its own entry](bugs/overload-lowers-the-rate.md), with later runs of this night.
- **The collector** still takes up to 0.9 of three cores while a crowd's heads are worked out.
- A narrow filter whose reader lags past the cache has its own rows walked, if their histories are short. That was a tenth of an overloaded node.
- Streams that reconnected behind are still written by the `http-query` threads after they have caught up. We saw no harm from it.
