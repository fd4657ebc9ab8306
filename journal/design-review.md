# Reshaping the code for a new reader

## The problem

The packages were written side by side, so I expected logic to stand twice and names to clash. I followed an
exposure from its route to the tiles, read `node`, `cli`, `client` and `bench` whole and the other packages in
part, searched for the usual repeats, and listed the methods that the product never calls.

The way itself needed no change: route, admission, resolver, slices, follower and stream each have a package, in
that order. The faults were at the edges.

A detector of repeated lines found 95 pairs, and was nearly useless: 89 had only their shape in common, mostly
option annotations and constructors. It missed every repeat in the table below but the last two, since two
authors never spell the same idea alike. Searching for ideas (a CRC, `>>> 1`, a key store) found them.

## What changed

| stood more than once | now |
| --- | --- |
| a record with a checksum and a format byte, in the log's folder and in backups: the same layout, invented twice | `wire.Envelope` |
| light curves end to end, as one record in the store and another in the recipe | `exposure.LightCurves` |
| dropping repeats from sorted ids | `sky.SortedIds` |
| binary search by a condition | `world.Bisection` |
| trusting a CA file, in the client and the node | `security.Tls` |
| an exposure as an upload | `telescope.Uploads` |
| a command's outputs, reached in three ways in thirteen commands | `cli.Subcommand` |
| an exposure of empty columns | `Exposure.blank` |
| an exposure for the verifier | `bench.ForVerifier` |

- **`http` was a server and its routes.** The routes and the web page are now `api`.
- **`node` was three things**: the settings file, the running node, and the tool that sets up and starts nodes.
  The split into `settings`, `node` and `deployment` showed a cycle, in which the settings asked the broker's
  launcher for an address. It cost some members their package privacy.
- **Names.** Twenty-two names stood for two to four classes each. Most now say what the class is:
  `MemoryLayer`, `ExposureBatch`, `SimulatedSurvey`, `UploadReader`, `BodyReader`, `Bookmark`, `Numbering`.
- **Removed**: prefetching, with its mapping and native call ([it gained nothing](history-store.md)); defaults
  that stood beside the real ones in `Setting`; and a few methods that only tests called.

## What I left, and why

- **Loops on hot paths.** `Comparison` has one loop for each pair of primitive types, and `NearestSearch` its
  own bisection. Sharing either would put a call into the innermost loop. I did not time that.
- **Two varint readers.** One reads stored records in place, and the other a socket in the benchmark.
- **Two caches.** `BoundedCache` forgets the least recently used. `SharedCache` lends pooled memory and forgets
  the oldest. One class would need a switch for each difference.
- **Retry and polling loops.** Each is a few lines, and they differ in clock, thread and what ends them.
- **`cli` as one package.** It is a file for each command or group of options, and nothing imports it.
- **Names shared by two ends of one thing**, such as `Subscription` in `client` and `stream`, and the names in
  `verify`, which imports nothing of the server.
- **`rejoin.Position` and `rejoin.Report`** deserve names of their own. Fixes to the log were under way in the
  same files, and mattered more.
- **`raft.Replicator`, of about 300 lines,** is one state machine whose steps all share its fields.
- **Waiting helpers in the fault tests.** Merging them would change those tests' timing.

## Two faults that the tests showed on the way

- **A shard that would not open stayed shut.** In seed 114 of the simulation, a lone node met a passing disk error
  as it started. It called the shards damaged, and tried for ever to copy them from nobody. I suspected my own
  changes, but the seed failed before them too. Such a shard is now opened again every second. Trying only after
  each failed copy would have been too slow: one takes 26 s to fail, and three run at once.
- **A twelfth node caused 70 moves, not 64.** A shard that the new node already held could pass another replica to
  an old node, which then had one too many. Replicas now go first from above their share straight to below it.
