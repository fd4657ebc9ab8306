# The figures of release 3

These were the manual's figures until release 4. [Performance](../docs/performance.md) has today's, and defines the terms.

## One machine

Each cell has the median of each of three runs. The subscribers are on the same machine.

| case | first alert | wait | worst | floor | the nodes' core-seconds |
| --- | --- | --- | --- | --- | --- |
| ordinary, one node of 8 cores | 0.052, 0.052, 0.051 s | 0.127, 0.158, 0.134 s | 0.16 s | 0.03 to 0.06 s | 0.6 to 0.8 |
| crowded, one node of 8 cores | 0.15, 0.18, 0.19 s | 0.65, 0.75, 0.78 s | 0.81 s | 0.33 to 0.37 s | 3.6 to 4.6 |
| crowded, three nodes, not announced | 0.24, 0.26, 0.24 s | 0.77, 0.86, 0.90 s | 1.00 s | 0.28 to 0.41 s | 6.0 to 7.5 |
| crowded, three nodes, 20 whole streams and 280 filtered | 0.18, 0.18, 0.19 s | 1.82, 1.92, 2.04 s | 2.30 s | 0.85 to 0.93 s | 34 to 42 |

Warm-ups are left out. After a start, the first crowded exposure took up to 1.1 s and the first ordinary one 0.30 s. The first to 300 subscribers took up to 2.5 s.

In one run, three nodes saved a backlog of 120 crowded exposures of one field in 10.5 s, and published it in 45 s.
The next two exposures, which then had 2 GB of alerts, waited 2.4 and 2.1 s. Their floor was 0.9 s.

## Far links

The link has a round trip of 150 ms, 1 Gbit/s and 0.01% loss. A plain reader sits beside a [mirror](../docs/reference/mirrors.md).

| case | deliveries | first byte | median wait | worst |
| --- | --- | --- | --- | --- |
| ordinary | 50 | 0.20 s | 0.37 s | 0.54 s |
| crowded | 104 | 0.45 s | 1.39 s | 1.97 s |
| crowded, beside a mirror of a mirror | 52 | 0.69 s | 1.31 s | 2.06 s |
| crowded, and a node that does not lead freezes | 10 | 0.58 s | 1.81 s | 2.19 s |
| crowded, and the leader freezes | 12 | 1.94 s | 3.18 s | 4.41 s |

The alerts grew from visit to visit: 1.0 GB at the median of the crowded, and 1.3 GB by the last two rows.
In the same run, plain TCP on new connections took 0.81 to 0.95 s for a crowded exposure's rows, and 0.30 s for an ordinary one's.
On older connections, in another run, it took 0.25 to 0.32 s for the crowded. Add one loopback socket for the alerts, about 0.35 s, to get the floor.

## Storage

A detection with a long history takes about 30 bytes of a replica's disk, after merging and without the exposure files.
That was measured on format 2, and [Storage](../docs/internals/storage.md) says how. The rest of this section is arithmetic.

Ten years of 50 million detections a night are 5.5 TB. A mirror holds them once, as does each of three nodes, and each of 100 nodes holds 165 GB.
Add [the register](../docs/internals/register.md) to each. A crowded field is then 19 GB. To have it warm 20 s after its pointing, each of three nodes must read 320 MB/s and cache 6.4 GB,
and a mirror needs three times both.

## Method

**One machine**, at `cc84d1c8`, is an otherwise idle virtual one with 32 AMD EPYC cores. [Tools](../docs/reference/tools.md#bench) describes the cases.
A run times four exposures, or three with 300 subscribers, on nodes that have just started. All three runs use one field, so each has 5% to 8% more bytes than the last.
The two cases of one node ran at the same time, with the nodes on separate cores and both readers on eight others.

```sh
taskset -c 8-15 ./skytile cluster up --dir one --nodes 1      # a cluster for each field
taskset -c 24-31 ./skytile bench crowded --dir one --after-exposure 0 --seed 310 --announce 4 --exposures 4
./skytile cluster up --dir three --base-port 7500
bench="./skytile bench crowded --dir three --after-exposure 0 --seed 310"
$bench --exposures 4
$bench --full 20 --filtered 280 --announce 4 --exposures 3 --warm-ups 1
$bench --backlog 120 --warm-ups 0 --exposures 2
```

These commands run the verifier too, which takes minutes. The runs above left it out, and checked only that whole streams had every alert and equal checksums.

**Far links**, at `d450c28`, are one run on separate virtual machines of 8 cores, with three nodes, two mirrors and HTTPS. Exposures were announced,
and came 4 s apart on lasting connections. The verifier did not run. [`bench --mirror-url` with `--age`](../docs/reference/tools.md#bench) times the same path.

## Not measured on release 3

These have [figures for release 2.0](figures-of-release-2.0.md), or [only for 1.1](figures-of-release-1.1.md).

- A whole night, 100 machines, year ten, and cold fields on a cluster
- Far subscribers without a mirror
- Kafka, Parquet, look-ups, backups and the comparison with [the peer](../docs/reference/tools.md#the-peer)

Hundreds of mirrors, returning and slow readers, JSON streams and floods were timed [only on earlier builds of it](release-3-against-2.md).
