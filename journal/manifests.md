# Manifests in place of guesses

## The problem

The watcher of release 4 had 112 bugs, and `telescope` had 9,644 lines. A seal proved a file's bytes. It did not say which exposure the file was, that the exposure had no other files, or what came before it. All three were inferred from names, rows and precedent.
Each pass of fixes found more cases, and the last passes traded one kind of failure for the other: [the fix for an absent half](bugs/seal-above-misses-an-absent-half.md) cut short saves from 516 to 129 of 840 cases, and newly refused 581 sound ones.
The cause is that `north.csv` alone and a whole cloudy exposure can have the same name and the same rows. No rule separates them.

## The decision

The writer states all three in a manifest, and the guessing is deleted: 34 files, among them `Wholeness`, `WholeCamera`, `CutFiles`, `ChipCensus`, `Counters` and `Readiness`.

**The watcher has no queue.** `ManifestIndex` maps ids to manifests, and the next exposure is the lowest id past the cluster's last. A start, a start without a log and a restore are then one path. The old watcher had three: a binary search for its place, a list of lost exposures, and the ordinary queue.

**The cluster judges the turn.** A manifest whose `previous` is not saved is still uploaded every two seconds, once it has waited that long. Only the cluster knows whether its operator skipped that id, and only an upload that waits lets `status` report it. The cost is a repeated upload while the survey is stuck anyway.

**`ingest` and the watcher share `Delivery`,** which reads, numbers and checks. They had each had a copy of the reading under the survey's columns, and of the handling of late chips.

## Choices where the manifest is silent

| question | options | choice |
| --- | --- | --- |
| 9 says `previous 7`, and 8 has a manifest too | always 9; always hold for a person; 8 if it can go | 8 if it can go, and else 9. Sending 8 loses nothing, since 9's line can be mended. Holding would let a broken 8 stop a pipeline that has given it up |
| A manifest contradicts the exposure that has its id | hold the queue, as release 4 did; report it | Report it, with an alarm. Release 4 held because later entries might be short in the same way, and now each states its own wholeness. That was too bold for one of another time: an independent test restarted the count, and the new 3 followed the old 2. Its successor is now held |
| A listed file has an unknown ending | only hash it; refuse it; read it | Read it. Hashing loses the rows of `1.dat`, and refusing stops every `sha256sum e8/*` that takes in a log. If it holds no table it is passed over, unless its ending or its chip shows that it should |
| A lone file's column has one chip | always whole; always a part | A part unless the chip is 0, which is also what a table without the column has. A cloudy exposure with one detection then needs `--whole` |
| What `seal` takes for the same exposure | the same name; the same bytes; the same time and band | The time and band, and the bytes only where the files give no time. Names are used again, and by bytes a mended file would get a new id, and leave the old one waiting for ever |
| Where a second id for one time is looked up | the sender's log; the cluster's register | The register, by a range of times. Plain `ingest` of release 4 kept no log, and logs have no bands |

`--chips` and `--coverage` stay, as checks of a few lines, since `load files` has no cluster to declare a camera in.

## Chips

The watcher has one open request, with all the chips that have come, and replaces it when more come. When the last comes it sends the exposure whole.
A request for each new batch would read each chip once and not several times. It was not built: each batch has its own earliest time, which the cluster takes for a disagreement, and an exposure that never went whole has no hash to hold a resend against.
If a crowded exposure's chips trickle in, the rereading delays its last upload by up to one reading. That is not measured.

A chip whose manifest had come before its bytes was lost, if earlier chips had started the deadline. Closing their request does not help, since the leader keeps the rows of a sender that has left.
At first the watcher opened a request for the remaining chips and withheld its body, which the cluster already took for chips in transit. That needed a time and a band, which only its own open chips gave, so it held nothing off after a restart or beside other senders.
Now it says by the exposure's id alone that more is coming, and the leader treats that as a sender that was told to retry. It says so too while it reads new manifests: on a starved machine, reading 200 of them once outlasted the deadline, which gave up eleven chips that were there.
A copy that never ends holds the exposure, and shows as `waiting at` and in `skytile_watcher_held_seconds`.

A chip with a fault is left out, so the deadline can pass without it. Holding the queue would keep the chip mendable, but the outcome would then depend on whether the other chips were already at the cluster, and over HTTP such a chip is left out too.

## Receipts by default

| where | why not |
| --- | --- |
| in `--dir` | It goes back with the cluster's folder, which is the very loss that it must show. And `--url` has none |
| a file for each address | A new cluster there is tripped, and a restore elsewhere is not checked |
| a file for each cluster id | A restore draws a new one |
| **a file for each survey, in the user's state folder** | Chosen. The survey's first timeline is its id |

Each batch of lines names its timeline. A receipt past a fork is then known to be lost: it goes with a resend of the same time, is never a `previousReceipt`, and does not stop a new exposure once the operator has reopened.
A receipt of a timeline that the cluster does not descend from counts as lost only if it was written before the current one was first used. It never displaces a receipt of the cluster's own line, which an independent test showed a trial's doing. That tells the first of two restores of one backup from a trial restore beside the live survey.
My first version took every fork for a known loss. A lone node forks at each reboot and stays open, so it gave a lost id to a new exposure, which `DefaultReceiptsEndToEndTest` showed. Only the forks that an operator orders now count.
A survey that release 4 founded has no id, so its file goes by its address.

## What release 4 saved

A chip still comes from the same names, so the same files give the same alert ids. Which chips of a coverage give limits is now decided by a simpler rule, which can differ from an earlier release's for odd layouts.
So a repeat that gets a 409, or a lost exposure whose hash differs from the log's, is tried with each earlier choice (`SpooledExposure.Limits`). Its missing chips and its time are always those that it was saved with.

## What was checked

The real ZTF and Rubin tables give one alert for each of their 20,267 and 31,845 rows, with that row's time, band, position and flux. Where 4.1.0 had saved them, this release finds all 13,637 and 1,460 exposures saved.
A watcher of 4.1.0 sent four layouts without ids, one with a `.missing` file and one past its deadline. With manifests added, the new watcher found each saved, and refused a copy under a new id.

Three outside scripts no longer reach their cases, since they ingest chips' files without `--whole`, or use seals: `ingest-saves-one-chip-of-many-despite-chips`, `missing-chips-saved-by-default` and `late-chip-saves-a-visit-twice`. I changed no copy of them.
`FilesTest`, `ChipManifestsEndToEndTest` and `IngestEndToEndTest` have their scenes. The scripts that use markers, `--settle` or `--trust-renames` test what has gone.

## Not done

`telescope` has about 6,000 lines, against a hope of 4,000. The watcher with its manifests is about a third of that. The rest reads and numbers plain files, keeps receipts, and reads a saved exposure as an earlier release or earlier units did.

A sender reads its whole log at each start. That is about 150 bytes an exposure, and 16 more for each manifest.

## Tests

`ManifestModelTest` copies seeded nights in a random order, with cut files, restarts, torn logs, restores and runs of plain `ingest`, and holds what is saved against the manifests after every step. `-Dmanifests.seeds=N` runs more.
