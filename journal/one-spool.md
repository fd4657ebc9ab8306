# One spool for every history

This is part C of [delivery at any lateness](delivery-at-any-lateness.md). What it says of late readers was overtaken by [blocks](blocks-for-late-readers.md).

## The problem

A stream server had three places for a history. The stock kept whole alerts for readers who came together, `HotHistories` kept a stare's in pages, and the spool kept late readers' in files.
An alert was copied out of the last two, and twice from a file. A history that none of them had cost 10 core-µs beside its neighbours and 75 alone, so filters had to be herded.
The hot histories held 448 MiB. We had taken the stare of `bench paced` for 820 MB, which is what one exposure sends. Its objects come in three visits of five, so there are about 1.3 GB of them, and the filters that set thresholds reach all of those on every node.

## What was chosen

Every history that is read goes into one spool, by object. It has an **extent**, which is the history as of some exposure, and the **later records**, which come from heads. A count proves that those are complete, so they may come in any order.

| question | chosen | not chosen, and why (by reasoning, unless it has a figure) |
| --- | --- | --- |
| Where does an extent lie? | One of 16 KiB or more has pages of that size to itself, and grows in place. Shorter ones share pages, and are copied beside their heads | Leaving it in the slab where it was built saves a copy. But one alert of 50 kB would then keep 1 MiB alive for a stalled reader, and a growing stare would leave a third of the memory as garbage |
| What comes in? | All that is read, but runs of short histories where no live filter is open. Keeping those took 7.4 of 96 core-seconds in `bench rate` | Only what has come back. That needed a table of past uses, and left the second filter to pay as much as the first |
| What is written? | On leaving memory: what was read whole for late streams, and long histories whose objects keep returning | Everything: 180 MB/s in the plane. Whatever a late reader has touched: a lone replay then wrote files, because fields return |
| A stare that is larger than memory? | The rest lies in files, and so in the page cache. A read costs a sixth of a reading from the store | Refusing newcomers, as the hot histories did, sent over half of this stare's rows to the store |
| Two readers lack the same history? | The second waits for the first's *claim*, unless the first is behind and the second is not | Merging orders in the scheduler, which is herding |
| Can the spool replace the cache of chunks? | No. Whole streams still share theirs | Each of 300 whole streams would unpack every head and look up every object, which costs more than a short alert's socket |
| Very long histories? | They stay with the store, a page at a time | They are read in long runs already, and one would displace thousands |
| A spool that takes whatever memory is free? | No: 640 MiB | Pages free a slab only when all 64 go, so it could not give way in time |
| `sendfile` from the spool? | No | It would spare the sender's copy, but [not under TLS](socket-floor.md), and a damaged file could not be caught |

A cold field is still read once in a cluster. A server reads its own replica only if that is cached, and otherwise asks the shard's owner.

## What it gained

These are single profiles of `bench paced` on three nodes of a Zen 5 machine, slowed to between 0.7 and 2 exposures a second, on cores that other work shared. The cells are core-seconds for each exposure, with the first reading of the field.

| | with hot histories | with one spool |
| --- | --- | --- |
| reading histories from the store | 0.60 | 0.23 to 0.39 |
| reading and writing the spool's files | none | 0.18 to 0.20 |

## The headline is still missed

`bench paced --shape 3x8 --seconds 10` ran on an idle Zen 3 machine, without waiting for idle nodes. It had the spool at 704 MiB and readers that hold only a position, but not yet sheets of pages. Every subscriber got the right bytes.

| small writes | 99th percentile: whole stream and broad filters | narrow filters | the nodes' core-seconds, for 50 exposures |
| --- | --- | --- | --- |
| in the usual turns | 11.6 s; 8.8 s | 8.4 s; 1.8 s | 315; 263 |
| in shorter ones | 9.7 s; 10.3 s | 4.7 s; 7.3 s | 291; 291 |

That is over 5 core-seconds an exposure, as in 4.1.0, where the aim is 2.8. The host took time from all but the run of 263. The cores were full while the uploads lasted, and the large streams bore the shortage.
A profile of that run caught only half of its samples. These are its shares.

| part | share | what could be done |
| --- | --- | --- |
| sockets | 27% | It comes to about 0.7 core-ns a byte there, and was 0.33 on Zen 5. So the target's 9 GB/s alone take 6 of its 14 cores |
| rendering, and its streams' other work | 16% | Deflate is a quarter of that |
| reading the field for the first time, on three nodes | 6% | It is paid once, but within the seconds that set the 99th percentile |
| unpacking and scanning heads again, for streams that had fallen behind | 7% | Sheets of pages have since made both far cheaper |
| the spool's files | 3 to 4% | More memory |
| compiling and collecting | 10% | The rehearsal has no history long enough to be sent from its pages |
| saving, matching, heads, sifting, cursors and waking threads | the rest | No single step is over 3% |

A quarter of a crowded exposure reached one reader of a 3x3 cluster in 0.46 s, and in 0.45 s with 4.1.0. One node's three cores bound both. It took 2.0 core-seconds against 1.5.

## Turns stay as they are

[Small writes](small-writes-take-turns.md) wait up to 0.6 s, which is most of the target's second. We built shorter turns, and ran the readers in Python against both, on 3x8 with 5,000 filters and 100,000 alerts a second. One run each.

| small writes a second; longest wait | median wait | 99th percentile | cores busy: nodes; readers |
| --- | --- | --- | --- |
| **2,500; 0.6 s** | 0.53 s | 0.66 s | 8.4; 2.0 |
| 4,500; 0.35 s | 11.3 s | 16.3 s | 13.3; 6.9 |

So the shorter turns tip such readers over, and the longer ones meet the target by themselves. The change was two numbers, and is not kept.

## Wrong guesses

- **That the headline's time went on histories.** In the first profile, 79 of 291 core-seconds were filters that each decoded a sheet alone, and 79 more were replicas screening the past for streams that were seconds late.
  The benchmark's trigger had grown past 64 steps, so its 600 copies counted as costly. Equal costly filters now share their hits, and the limit is 128.
- **That least recently used would do for a stare.** A cycle that is larger than memory loses each history before its first return, so none is ever found worth a file. A long history whose object was last seen within two minutes is now wanted from the start.
- **That a call which only touches memory can run on its stream's thread.** For a crowded exposure, unpacking and looking up then ran on one core, and took longer than the socket. Calls of over 128 rows go to the pool.
- **That one account would serve a sheet.** What on-time filters had spent made the first lone replay buy the sheet, and write it.
- **That a file may be closed under a reader,** since a real disk only fails that read. The simulated disk called it a bug, in a test with races.

## What remains

- `bench paced` has not been timed at full size with sheets of pages, nor with a node that dies. Nor has a whole crowded exposure, to one reader or to a crowd.
- `Loan` stays, though a full spool leaves it nothing to lend. Time `bench json` without it.
- Deflate could keep stretches of a history as JSON does. By arithmetic that saves three fifths of its time in a stare, which is 2% of the node's, and costs a quarter more and 3% of bytes where fields do not return. Zstandard could not: some readers take only a block's first frame.
- The account still weighs a scattered row by a constant, and not by what its reading cost.

## Two runs that ended without a verdict

`bench paced` for 30 s on 3x8, with heads as pages, was cut by our own time limit during its check. The nodes had used about 20 cores for about 50 s, so delivery fell roughly 20 s behind.

`bench crowded --announce 2 --history hit` printed no wait within 115 s, where 4.1.0 printed 0.79 to 0.87 s. On a machine that was busy with other work it later got through its five exposures, so it does not hang.
Nearly two minutes lay between the end of its load and its first exposure. We suspected that the nodes were making the heads of the loaded nights, which [was wrong](a-row-from-upload-to-reader.md#a-crowded-exposure-to-one-reader).
