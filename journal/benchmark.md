# The benchmark

All figures here are from a 32-core virtual machine that other work kept at a load of 35 to 70. They
compare ways of measuring, and are not the product's figures.

## The problem

A crowded exposure is 860 MB for one subscriber, and the target is half a second. An ordinary client
cannot read that fast, so a benchmark built on one measures the client. Yet a benchmark that does not look at
what it gets rewards a server for sending less.

## Subscribers

| reader | speed on one core | knows |
| --- | --- | --- |
| cutting blocks into alerts with Avro's own `skip` | 410-500 MB/s, from memory | every id and every boundary |
| the same with the schema looked at once (`client.Skip`) | 640-860 MB/s, from memory | the same |
| raw socket, block headers, CRC32C | 300 of them took 7.5 GB in 0.93 s, where plain sockets took 0.62 s | counts, and a checksum |

Even the faster splitter needs a second for one crowded exposure, twice the target, so timed subscribers are raw.
They cannot know how many alerts a filter owes them, and so when they have 99%. They keep a timeline of counts,
and the wait is read off it afterwards, when a replay has been through the verifier and each filter has been
evaluated in plain Java. The checksum covers the alerts' bytes only, so a server may cut blocks as it likes.

I considered `progress=true` for telling when an exposure is over, and did not build it: it would time a
path with a union index before each alert, which most subscribers do not use. Each exposure has its own
connections with `until=` instead, and a clean end says that it is over. The price is a cold TCP window.

A raw subscriber knows only the first id of each block, which seemed to rule out resuming after a kill. It
resumes after that id, fetches that one alert for its length, and passes over the bytes that it has already summed.

## The load

- **New detections must be placed.** Two million objects in 9.6 deg² put a fifth of all random positions
  within 2″ of one, by arithmetic, so "20% new" drawn at random would be 16%. A lattice would fix that, but would leave every
  detection one candidate, which flatters the matcher. Objects are random and clustered, and only new
  detections are redrawn until they are clear. The stream shows 80-81% matches.
- **The catalog is founded in stripes.** Founded in arbitrary batches, neighbours within 2″ would merge.
- **Deep histories only where they are hit, by default.** That loads 21 million detections for the crowded
  field, in 43 s, in place of 120 million. Alerts come out at 2,140-2,160 bytes. It flatters a store that reads
  more than it needs, and any cache of the last exposure's objects, so the report says which was used.
- **The night has few fields.** My first had 100, so that one crowded field gave 50 million detections. But a
  past that fits one disk then gives short histories: a trial with 5 past visits had 283-byte alerts, an eighth of the
  reference. It now has 20 fields and 45 past visits, and the crowded field is simply visited less often.

## Two measurements that looked good and were wrong

**Killing the leader cost nothing.** Waits were 0.21-0.47 s with the kill, as without. The kill came after the
benchmark had read the nodes' CPU time from `/proc`, and a pause first had to start a shell. I took it that the
decision was already committed by then, after which the leader is a replica like any other. Now a shell
waits with the signal typed, and the moments crowd towards the acknowledgment. On a field four times as large
the five waits were 1.55, 0.61, 2.22, 0.70 and 0.63 s, against 0.49 and 0.80 s without a fault. The window is
still only milliseconds wide, which is why the worst figure is the one to read.

**Cold was as fast as warm**: 0.12-0.47 s. The quick history of an ordinary field is about 90 MB, small enough for
the nodes to hold in their own memory, which `fadvise` does not reach. `--cold` now builds all histories, and every
report says how many bytes the nodes really read from disk.

## Several client machines

Comparing one machine's acknowledgment time with another's arrival times needs clocks that agree to a few
milliseconds, and having every client upload would change the load. Each other client polls the status, which
is a quorum read, and dates an acknowledgment at the start of the last request that did not show it. That can
only lengthen a wait. With two clients on one machine it gave 0.052-0.082 s where the sender had 0.044-0.065 s.

## Five ways in which it misled

| what it did | what that hid | now |
| --- | --- | --- |
| only the objects that would be hit had histories | half the cost of reading. `--history all` erred the other way: its exposures needed 16% of the field's detections, where the simulated sky's need 55% to 61% | each object has its own chance of being seen, so an exposure needs 56%. Systematic sampling keeps the number of matches exact |
| subscribers left out `checkpoints=true` | that our own clients' streams were copied once more | they always send it |
| a mirror's core-seconds were left out | most of the work, when subscribers read from one | nodes, mirror and subscribers are each given, from the acknowledgment on |
| `backlog` revisited one warm field | every read from the disk | 40 simulated fields, four of them crowded |
| each exposure had new connections | a stall that BBR shows only after its start-up | `--age` |

It also prints a timeline of the wait, with floors that are timed in the same run.
