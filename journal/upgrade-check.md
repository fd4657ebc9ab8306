# Checking the upgrade from release 1

The committed fixtures of format 1 are one quiet node and two tiny backups. They cannot show what a cluster's clients see when it
is killed under load and comes back on another release. This check ran the real release, 32173e9, and was made from the requirements, the
contract and the docs, by a model that wrote none of the code. The machine was one busy 32-core host, so it gives no timings.

## Under load

The survey was 150 simulated exposures with 606,106 detections, renamed into the old watcher's folder. The old cluster had embedded
Kafka with a filtered topic, and flushed every 4 MiB. It was backed up at exposure 50, and killed with its brokers.

The new release then started on the same folders, and all its nodes were killed nine times: as a folder was labelled, as a node first
listened, as a leader appeared, as the register reached the disk, at the first new run, with a third and two thirds of the old runs
gone, just past the old backlog, and with all rewritten. A tenth kill came with a queue in the watcher's folder, which the new
watcher took over from the old one's notes.

| run | nodes, replicas | saved and undecided at the kill | runs of format 1 | Kafka's repeats |
| --- | --- | --- | --- | --- |
| 1 | 3, 3 | 0 | 211 | 12,843, of the exposure at the tenth kill |
| 2 | 5, 2 | 17 | 128 | 0 |
| 3 | 3, 3 | 27 | 192 | 29,386 |
| 4 | 5, 2 | 17 | 128 | 22,275 |
| 5, after all the cures below | 3, 3 | 27 | 192 | 0 |

In the first two runs the kill that waited for the register looked in the wrong folder, so it and those after it came when all was
rewritten. The first had no backlog, because the watcher sends one exposure at a time. The later runs mended both.

| client, running throughout unless it says otherwise | result in every run |
| --- | --- |
| fastavro and JSON lines, resuming with `after=` | every alert once, in order, with the bytes of a replay afterwards |
| the old Python package: light, lazy and filtered, each with a position file | every alert once, in order |
| the new package, going on from the old one's position file | the same |
| the old `listen --out`; the new one, started afterwards | the same, in two files that part at the change of recipe |
| librdkafka with Confluent's registry client, on both topics; Java's consumer, committed and uncommitted | every alert, with the stream's bytes. Repeats came only with kills, which the contract allows. Each object's alerts first came in order, which the first two runs did not check |
| a mirror, which from the third run on followed through the kills | the cluster's bytes, old alerts included |
| the old backup, restored by the new release | the bytes that the old release had served |

No node logged a warning or an error in the first two runs. The old backlog was decided by recipe 2, as the docs say.

These also gave the old bytes: folders that the old release had loaded or restored and never started; a node that came back with
its disk from before the upgrade; one that was upgraded after the others had gone on, over HTTPS; and adding and removing nodes
afterwards. So did a log of odd exposures: gaps of 900 days, which are refused today, times out of order, gaps in the ids, no rows, an
`ra` of 1000, unmeasured fluxes, a pile-up and 2,000,000 detections.
`verify` followed one record across the upgrade, and found every promise kept.

## The old manual

The old options of every command, its routes, metrics, settings and examples were tried or compared. The old Python tests ran
against the new server: 27 passed, and one failed because it lists an alert's fields. Twelve more need the old source tree.
The changelog already had a step for what differs: `cluster rekey`, two metrics' names, the columns of tables, JSON progress lines,
and the old `backup` and `export`. It lacked two:

- `bench` on a running cluster does not recognise the past that the old one loaded, even with `--no-coverage`. It works with
  `--after-exposure` at the last saved id.
- `KafkaBenchmark` has another package.

## Faults

| fault | cause | cure |
| --- | --- | --- |
| `simulate`, run again, got a 409 at exposure 1 | It now sends coverage, which is content | After a 409 it sends the rows alone. That can only be a repeat or a 409 again. It also mends `simulate` after `ingest` of its own table. `demo` makes its own cluster, and was never affected |
| `listen` and the Java client waited for ever on a far node | Zstandard's library could not be unpacked, and each stripe's thread died of an `Error` that it did not pass on | Every failure reaches the reader, and without the library the stream is not compressed |
| `cluster restart`, the old manual's usual upgrade, left one node deaf and went on waiting | Releases 1 and 2 cannot talk. The changelog said so, and the command did not | It refuses before it stops anything |
| Two leaders in turn ran out of heap after the upgrade | With `memory-mib=1024`, release 1 had saved 700,000 detections, which is past today's limit | The leader stops with a message that names the setting. With more memory everything went on, and nothing was lost |

The second was found by luck. A test limits the size of `listen`'s files, and the machine was so busy that loopback passed for a
far link. A full or read-only temporary folder does the same on any far link, where release 1 needed none.

For the last, waiting in place of stopping would keep the node serving. But a small node would then keep the lead, and hold up an
exposure that a larger one could decide.

One event is unexplained. On an upgraded cluster with one replica and two exposures of 2,000,000 detections, a node vanished during
a backup, which then failed. It left no log line and no crash file, and the kernel reported no lack of memory. Its exit status was
not recorded. That fits a `kill -9` from outside on the shared host, but nothing proves it. Started again, it served the whole backup.

## The fixture of format 2

`python/tests/make_fixture.py` starts from a backup of release 1, so one survey has both recipes. A mirror with an upstream would
silently fetch whatever it could not read, so its bytes are pinned through a backup that it gives alone. The fixture has no exposure
that is saved and undecided, since a later recipe would give it other bytes, and no `.sky` file, which is derived and needs 32,768 exposures.

## To release 4

`scripts/check-upgrade` now also keeps a mirror of the old build, hashes the issued alerts before the last node goes, and reads each exposure's recipe. Three nodes and all clients shared four cores.

| from | how | result |
| --- | --- | --- |
| 3.1.0 | a node at a time, with each build leading the other | 504 exposures, every promise kept, and a worst wait of 4.6 s. The last node started after exposure 468, and recipe 3 began with 485. The old mirror stopped there and said why, and gave the cluster's bytes once upgraded |
| 3.0.0 | the same | 384 exposures, with the same findings, and a worst wait of 2.7 s. An earlier run shared its cores with other tests, and we stopped it for its slowness |
| 1 and 2 | all nodes stopped | 61 exposures each, every promise kept, and the old alerts unchanged. Release 1's shards went through [the migration](release-1-migration.md) |

Our first version also recorded the mirror's whole stream, and compared the bytes while the telescope went on. The record grows with the square of the time, and had reached 6.1 of the disk's 6.8 GB
when an upload stalled and we ran out of time. We took that for the disk's reserve, and did not confirm it. The comparisons now come after the load, which is as it was before.

## Not checked

Separate machines, power cuts during the migration, brokers other than the embedded ones, and shards of more than a few megabytes.
