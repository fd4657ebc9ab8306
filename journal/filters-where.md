# Where filters run

## The problem

On 100 machines, 300 filtered subscribers are three to a node, and each wants 1%. A node that pulls the whole crowded
exposure to serve them moves 880 MB for 26 MB of use, and the cluster builds every alert 100 times. On three machines the
same subscribers are 100 to a node, and between them want much of the exposure. Twelve machines fell between, and were no
faster than three: 3.5 s against a target of 3.

## Three ways

- **Whole** (commit `43b946e`): all alerts come to the stream server, and filters run on their columns.
- **Picked** (`d21685b`): owners build light alerts once, and cache them for all stream servers. A server runs its filters
  on those, and each subscriber asks the owners for the alerts that passed. A node still pulls 48 MB of listing and light
  alerts, and an alert that three subscribers want is built and sent three times.
- **Sifted** (`4838f02`): filters run at the tile owners. A server sends all its subscribers' `where` conditions with one
  request to list. Owners cache the compiled conditions and their alerts' columns, and list the alerts that pass any.

Sifting returns only the union, with no word of who wants what. The server treats it as a smaller exposure, and runs each
filter again on the shared windows. That is cheap, on a tenth of the rows. It also means that one piece of code chooses
a subscriber's alerts, and that an alert is fetched once however many want it. A newcomer during an exposure gets a sieve
without the conditions that were already sent. Otherwise a hundred subscribers coming over from a dead node would each
fetch the union again.

## Timing

At `4838f02`, `-Dskytile.ways=WHOLE,PICKED,SIFTED` makes successive exposures take turns, so the ways alternate on one
cluster. The load is `bench crowded --full 0 --filtered 300 --parts 40`, after one warm-up of each way. Every run passed
its check.

On separate machines of 4 cores, with 8 client machines, each exposure's wait in seconds:

| machines | whole | picked | sifted |
| --- | --- | --- | --- |
| 12, first run | 2.69, 2.40, 2.54 | 2.38, 1.64, 2.05 | 1.36, 1.65, 1.39 |
| 12, second run | 2.63, 3.38 | 1.87, 2.09 | 1.40, 1.52 |
| 12, third run, tile order 11 | 2.48, 2.79 | 1.85, 1.89 | 1.63, 1.69 |
| 3, one run | 3.26, 2.22, 2.70 | 2.38, 3.90, 3.07 | 2.68, 2.92, 2.99 |
| 12, first run: a node's MB in, with its parts | 770 | 240 | 160 |
| 12, first run: a node's core-seconds | 5.7 | 3.5 | 2.5 |

On 12 cores of one machine that others were using, with the clients on the same cores. Medians of three to five exposures,
with all nodes' core-seconds in brackets:

| nodes, case, seed | whole | picked | sifted |
| --- | --- | --- | --- |
| 12, crowded, 11 | 4.2 (45) | 2.8 (32) | 1.8 (20) |
| 12, crowded, 12 | 5.2 (48) | 4.5 (40) | 2.5 (22) |
| 12, crowded, 13 | 5.0 (51) | 3.6 (36) | 2.4 (24) |
| 12, ordinary, 12 | 0.64 (6.0) | 0.47 (4.1) | 0.29 (2.5) |
| 12, ordinary, 13 | 0.78 (6.2) | 0.51 (4.0) | 0.37 (2.7) |
| 3, crowded, 12 | 1.8 (13) | 2.7 (24) | 1.7 (16) |
| 3, ordinary, 12 | 0.28 (1.6) | 0.31 (2.1) | 0.25 (1.6) |

## The choice

Sifting beats picking on every row's median, so `b61c676` took picking away from every condition that can travel, and the
switch with it. Picking remains for what cannot:

- A watchlist can be 80 MB. It would have to go to every owner, or be cached there with a lifetime.
- Anyone may subscribe, and a costly condition would take the threads that live exposures need on every owner. At the
  stream server it is held to an eighth of one node's cores.

Whole windows remain too, since a node with one full subscriber fetches them anyway. Sifting makes a node build the light
alerts of its own tiles on top of what is wanted, which on three nodes is all of them: a sixth more processor time, and no
gain. So a node narrows the stream while its subscribers' shares add up to less than 1, and that sum times its share of the
shards is less than a half. The half is a guess between the sizes measured. One rule serves sifting and picking, and we did
not time watchlists near it.

Sifting is rationed, since [subscribers who came and left](design-review.md#subscribers-who-had-left-kept-the-tile-owners-busy)
could queue it without bound.

The choice cannot change a stream's bytes. `AlertStreamTest` compares the three ways, and the simulation runs sifted and
picked streams under faults.

## Wrong guesses

- We first rejected filters at the owners without building them, because "300 filters would run on each owner for each of 100
  servers". Each server sends only its own, so the cluster evaluates what it did before. What made them look dear was
  watchlists, which need not share a way with conditions.
- We expected picking to save processor time on one machine. It saves almost none with few servers: a light alert's summary
  needs the whole history read, which is most of the cost of a whole one. With 93 filters a node it took 30 to 37
  core-seconds against 13 to 21, and with three it took 7 to 10 either way.
- The first rule stopped picking at a quarter of the stream, wherever the tiles were. It was chosen on one machine, where a
  fetched byte is free, and it sent twelve machines the slowest way.
