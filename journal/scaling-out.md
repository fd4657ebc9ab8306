# From 3 machines to 100, and on paper to 1,000

The current figures and their method are in `docs/performance.md`. Each machine's processor time and traffic were sampled
ten times a second.

## What we expected, and what came

We expected the single resolver and the single log to show first. They did not: an ordinary exposure takes 0.2 s on 12
machines and on 100, with 240 million objects or 2 billion.

We also expected 12 machines to beat 3 on a crowded exposure. At first they tied, because each of the twelve pulled
nearly the whole exposure for its 25 filters. [Filters at the tile owners](filters-where.md) cut that from 770 MB to 160.

| crowded, median wait | 3 machines | 12 | 100 |
| --- | --- | --- | --- |
| at `d8139e6` | 3.4 s | 3.5 s | 1.7 s |
| with filters at the owners | 2.5 s | 1.5 s | 1.0 s |

These rows are from different machines, and only the alternating runs in that entry compare like with like. On three
machines the gain is the method's, and not the filters': the first run served from two nodes to four clients, and the second from
three to eight. With two nodes serving, it still takes over 3 s.

## What saturates

| machines | measured, for a crowded exposure | so |
| --- | --- | --- |
| 3 | A node sends 1 GB, which alone takes 1.5 to 1.8 s, and spends 4.4 to 8.6 of the 10 core-seconds that the wait gives it. | The nodes' links, with their processors close behind. |
| 12 | A node spends 2.4 of 6 core-seconds. The fastest client is done in 0.9 to 1.1 s, and the slowest in 1.3 to 2.0. | Nothing on the nodes. The wire alone takes 0.9 s, and the slowest client's link sets the wait. |
| 100 | A node spends 1.0 core-seconds and moves 83 MB. The leader spends 2.4 to 3.4, and its control thread is its busiest. | The leader is the busiest node. Again no node is full, and the wire alone takes 0.5 to 0.7 s. |

Much of that leader's load is the benchmark's own. Nineteen clients ask for `/v1/status` without a break to learn when an
exposure is saved, and that alone took the leader from 0.3 to 1.55 cores. So the first thing to saturate as nodes are added
would be the leader's control thread.

A node's processor time falls far more slowly than its bytes: 2.4 times from 12 machines to 100, against 6 times. Each
window is asked of nearly every owner, so we think that the rest is messages. We took no profile of it.

Three machines are at the mercy of single links. In the run that missed, with 3.03 s, seven clients were done by 2.06 s. The
eighth had once read a single connection at 45 MB/s.

## Not changed

- **Parts by tile or shard.** A part would then come from fewer owners, but the same bytes would cross the network unless its
  reader went to the owner. Parts would also be uneven in a small field, and depend on the tile size. Not built.
- **Tile order 11** made [no difference](tile-size.md) on twelve machines.

## Mistakes in the method

After timing, each client of `bench` reads every exposure again to check it. It read each twice, whole and in parts, and all
clients read from the first node. On 100 machines that was still running after five minutes, and we lost 15 of the 20
clients' results. Clients now start on different nodes, and work out a part's alerts from the checked ones by the part's hash.

That still took up to 20 s an exposure. We guessed that decoding was using one core, and were wrong: the client was waiting for its
one connection. With six, from six nodes, twenty clients check six crowded exposures within a minute.

A lost node used to be frozen. Its machine is now destroyed while the exposure is under way, and the wait was 1.3 s on 100 machines
and 1.7 s on 12, within the spread of other exposures. On three it was 3.8 s in a trial and 4.6 s in the counted run.
Exposures that two nodes serve with no loss under way took 3.2 to 4.6 s.

## A thousand nodes and ten years

Ten years are about 3,000 nights, 3.6 million exposures, 150 billion detections and 10 billion objects.

| resource | need | verdict |
| --- | --- | --- |
| disk | 150 billion × 51 to 65 bytes × 3 copies: 23 to 29 TB | 23 to 29 GB a node. A hundred nodes would do. |
| the log | 16 MB for a crowded exposure, to four followers | the same at any size |
| the resolver | 0.3 core-seconds, and 14 MB of questions and answers | the same, but in 1,000 messages |
| slices | 21 MB × 3 copies, from five voters | the same, in 1,000 replies |
| spreading one exposure | 2,900 tiles at order 10 | three to a node, so a dense tile should show; try order 12 |
| the register | 540 MB of each voter's heap, and 250 MB in a snapshot | raise the voters' `memory-mib`. A snapshot is one message of at most 512 MiB, so this holds for about twenty years. |
| heartbeats | 5,000 a second, on the leader's control thread | The leader idles at 0.2 cores more than other nodes on 100 machines. Ten times that would not fit one thread, if that is where it is spent. `1f9de12` already stopped each heartbeat from looking at every shard. |
| streams | each serving node asks every owner for its listing | quadratic in messages. Serve from a few dozen stream-only nodes. |
