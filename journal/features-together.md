# Features together, the upgrade, and a fresh clone

Release 4 broke where its features met. So a tester who wrote none of release 5 combined them on real processes, from the manual alone.
The machine was shared and overloaded, so no time here is a measurement. The scripts were throw-away.

Two combinations gave wrong answers, and both are fixed. Nothing was lost.

## How answers were judged

Most trials used exposures of about 560 detections across RA 0, with twins, unmeasured fluxes and two declared columns. Three topics were read: one on a catalogue, one in JSON with `prevFlux` and a declared column, and one with all of those and `nWithdrawn`.

- Each partition had to equal the HTTP stream's `part=I/N`, byte for byte.
- Each filter had to pass what plain Python selects from the whole alerts.
- Offsets had to be dense within a timeline, and no offset could name two records in a whole trial.

## What broke

| combination | what was seen | fixed in |
| --- | --- | --- |
| A mirror's topic on a column that a fork loses, and that comes back with another type | [273 records where the stream had 551](bugs/mirror-topic-keeps-lost-columns.md). After a restart the same offsets named other alerts | 1f36e97f |
| A mirror's topic on a catalogue that is replaced | It went on with the old table until a restart. Then it was unknown, and the log gave a false reason | 1f36e97f |
| A column that 4.1 declared as `prevFlux`, `prevMjd_r` or `near` | [A stream took the new meaning](bugs/older-column-loses-its-name.md): 133 alerts where 4.1 and a topic gave none. `near` was a 400 | 6cc1e82f |

Each failing trial gave the right answers after its fix. The first guess at the first fault was that the filter kept the column's number. A column that only moved gave the right alerts, so it was the type.

The manual lacked two steps of the upgrade. `skytile units` can be given only once all nodes are upgraded, but the first upgraded node already refuses a bare HTTP upload that has a column such as `zp`. And Kafka's consumers pause from when release 5 first leads until the last node is upgraded.
It also did not say that a deadline gives up coverage, or that a loaded export lacks its `missingChips`.

## What held

These ran on 7930d3a8, fe0897e7 or fad133cf, and were not all repeated on the last commit.

| area | trial |
| --- | --- |
| topics and backups | Withdrawals, additions to a backup (also under load), a restore into other shards, a resend with receipts, other exposures under the lost ids, and a second restore. Lost offsets resumed at the fork |
| topics and members | Two `add-node`, a `remove-node`, `go-on`, a node with an empty disk, and a lone node that booted on an old copy |
| mirrors | A chain of two, a promotion of the one that was behind, a rewind of the other, and a restore of a mirror's backup. Notices were the same on all |
| catalogues | A pinned one could not be removed. After a replacement, new streams had the new rows while streams with the same text held the old. A query's next page was refused |
| radius 0 | Eight filters, of which six use a radius of 0 or nearly 0, equalled brute force. `near(gal, 0)` passed just the 770 detections that lay exactly on a row. An earlier report of differences could not be repeated |
| chips | Manifests of chips and `ChipSender`, with a late chip, late coverage, a skip, and a lost withdrawal or statement of units. After a restore the alerts had the same bytes |
| exports | Parquet and HATS with withdrawals, loaded or ingested, gave the same alerts. Stated units were not applied twice |
| Kafka over TLS | kcat and Java 4.4, with both SCRAMs, PLAIN and both group protocols. `kafka-consumer-groups` listed, described, reset and deleted groups. Its `--delete-offsets` is not supported |
| MirrorMaker 4.4 | The manual's file, with one replica, copied three topics to a real broker, also across a restore. In the first run the broker's retention deleted the old records, as the manual warns |
| TAP | pyvo and STILTS against pandas, on 2,020 objects after a fork: seven orders, aliases, nulls, `TOP`, `MAXREC` and jobs. The limit of a million rows was not reached |
| the page | A night and an object that stayed open over a restore equalled new pages. The table of objects asked again at the fork, and named its exposure |

## The upgrade from 4.1

Three nodes were replaced one at a time, while 4.1's `simulate` sent 320 exposures with 633,279 detections. 4.1's `listen` read the nodes and a mirror, and its Python package read alerts and batches. A withdrawal, a column and two additions to a backup came while the releases were mixed.

It ran to the end of the upgrade on 7930d3a8 and on 4ef89299. Both times `verify` found all eleven promises kept, in 1.9 million alerts, and the earlier alerts kept their bytes. The worst waits were 33 s and 40 s.
A mirror that was left at 4.1 stopped at the first exposure of recipe 4, and went on once it was upgraded. An earlier run does not count, since its load ended before the upgrade did.

On 7930d3a8 the topics over the whole past then equalled the stream, and the backup that both releases had added to restored the same bytes. On 4ef89299, 4.1's own backup of 121,966 detections did.
But there the reading of the topics failed, at a load average near 300 on 32 cores. Nodes took over 10 s to answer a consumer's first request, the lead changed twice, and the reader gave up after 60 s.
A second try on the same folders, with a limit of 200 s, read both topics whole and right, after the same first timeouts. There one node's first answer to Kafka took 6 s, where the `/healthz` that followed took 0.08 s. The guess is that a starved node is slow to load Kafka's classes, which was not confirmed.

Another run had 4.1 publish to a real broker, with its watcher and old seals. The old and the new topics together had every alert. After a restore of 4.1's backup, the new watcher sent the lost exposures of both recipes again, with the same bytes. The handover of `kafka=embedded` kept its address, and skipped nothing.

## Stored formats

The tests of formats 1 to 7 passed on 93c04b2a. From format 2 on, each opens a killed node, a mirror, a backup and a promoted mirror, and demands one hash of all alerts. Format 1 has a node and backups. Each fixture is a single node with two shards, so only the run above covers an old cluster of several nodes.

The fixture of format 7 has 1.7 MB. It adds timelines, units, a camera, a skip, a catalogue, a group, two topics, notices, committed offsets, head logs and a backup with an addition and counts. Its test also pins every record's offset.
It has no file of a group of exposures, and only its backup has counts. A first version committed offsets that lay past a fork. All three then read back as the fork's offset, so the test could not tell them apart.

## A fresh clone

On fad133cf and 4ef89299, `./skytile demo` and the README's example worked in a clone with nothing beside it. Both also worked from the packed release, in a folder with a space in its name, after the clone was deleted. Maven's downloads were already cached.
