# An independent check of exposure files

The check looked for a way to lose an acknowledged exposure, or to stall, now that rows and decisions are
[files](../docs/internals/exposure-files.md). Its author wrote none of that design. It read the code against the eight rules, and against what
their model leaves out: Raft, compaction, shards, `go-on` and a log of format 1. It found no way to acknowledge without a majority, and none
to delete a last copy within the fault assumption. It found five faults at the edges, and two were mended at once, the others later.

## What failed

| fault | how it showed | outcome |
| --- | --- | --- |
| `go-on` took a failed read for a lost file | In the simulation, with passing read errors on all three voters, `status` said that no node had the file. `go-on` then cut off two acknowledged exposures that were intact on every disk | Mended: it refuses, and names the node and the file |
| A fetch always asked the holder that answered first | In the simulation, that holder's reads hung. A wiped voter took 395 s for two files that another voter had | Mended: a holder that has failed is passed over |
| Compaction can outrun a voter that returns | With `log-slack-mib=0` and 2.5 exposures a second, the leader compacted again during each 1.1 s install. A restarted voter took nine snapshots in a row, and 12 s. Only chance or a lull ends that. A nearly full disk also drops the slack | Mended: a checkpoint is kept for 10 s |
| A spare file with no good copy needs an operator | On one node, a bit was flipped in a file that the tiles had long since synced. Ingest and alerts went on, but `/readyz` was 503 until `go-on` | Mended: the mark passes such a file by itself |
| A node at `reserve-mib` is not ready | Its streams worked while `/readyz` was 503. Equal disks get there together, so a load balancer would drop them all | Mended: it shows in `status` alone |

One guess was wrong. A voter whose reads all fail keeps rejoining, which voids its receipts, and that seemed able to starve uploads.
With each of three real nodes in that state in turn, 12 crowded exposures were each saved at the first request, within 1.2 s.

## Nodes under load

Eight clusters of three nodes and a mirror took 123 faults, while the fault tests' clients were recorded and judged by the verifier.
Three ran commit 58dcb85 with little more, three 35d21fc, which has both mends, and two d4264d8. Five had no slack. The faults were those of
[the check of passing errors](passing-errors-check.md), also aimed at the exposure files and the mirror's folder, and these:

- one voter was left behind, and then one of the two holders had all its files deleted or flipped, stopped or running (18 times);
- all three lost their disks, or their files, one after another, each as soon as the last was `reachable` (13 times);
- the mirror's files were flipped (6 times), or a node was paused (3 times).

Of the faults, 105 met a call, and 48,173 calls failed. 11,727 files were deleted or flipped, and each comparison with a peer
afterwards found a node's files whole again. The clusters saved 5,515 exposures. **None of the six promises was broken**, and no file
whose sync failed was kept. The worst wait outside the declared faults was 16 s, and the slowest recovery 27 s, on an overloaded machine.
A ninth cluster gave no verdict: after seven faults the driver waited for a node that it had paused itself.

In another cluster all three voters were replaced under load, and each one's data was deleted as it left. Each new voter held all 82 files of
rows, and the verifier passed. The uploader knew only the three that had left, and so had to be started again.

## The upgrade

Three nodes of the released version, with a compacted log, were killed in a burst with 82 exposures saved and 73 decided. The new version
was killed just after its first decision file appeared, and started again. All 82 were published, and 28 more followed. The alerts of
exposures 1 to 73 had the same SHA-256, as JSON, from both versions, and the verifier passed all 110.

## The changed tests

- The tests of the brake, the lag meter, entry compression, link sparing and sieves went with their mechanisms. One case in `BrakeTest`
  guarded pipelining, which stays: a burst of 30 that arrives in reverse. It is back, in `ExposureFilesTest`, and passes.
- A voter whose own log is slow no longer takes slices from its peers, and the test of that went too. Its tiles wait, and other replicas serve.
- `SlowLeaderTest` now demands publication and not just saving. The simulation's faults also strike the files.
- The test of the catch-up order frees one turn at a time and starts at a period's beginning, and still demands a sorted order.
- `StoreModelTest` traded one seed for a sweep of crash points. Without the sync that it guards, the sweep fails.
- `StoreOnFilesTest` went from four visits to three, since no merge is due at the fourth. With four, its checks of the data pass.
  The case of the whole catalog in `LoaderTest` also passes at its old radius.
- The cases of the old association rule changed with the rule, and recipe 1's pinned bytes did not. Of the changes to `AssociationTest`,
  `PlainRule`, `Scenes` and the peer's tests, only part was read.

## Not covered

No power was cut, no disk was really full, and no link was slow. A cut by `go-on` ran only in the simulation. The faults struck three voters, and never five.
