# The pulled feed

## The problem

A far mirror's median wait was 1.2 s, but one crowded exposure in eight took 4.5 s longer, and with 20 mirrors nearly every one did. The feed was pushed from one
node in eight stripes, with a heartbeat on each every 100 ms. When a heartbeat is lost and resent, BBR's estimate on that connection can fall to 150 kbit/s, and the
mirror needed all eight. A frozen upstream cost 3.3 s, and the limit on unsent feeds evicted healthy mirrors.

## The options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who decides what crosses which connection? | The mirror. It posts requests for the next exposure's 72 slices to three upstreams, which hold them until the file exists | The push without heartbeats: it cures one cause of a stall, and the slowest stripe still sets the wait. Handing out slices once the news has come: a round trip |
| How is the news sent? | A long poll to each upstream. The mirror dates an answer from its own request, and one lost packet delays only one of three copies | A stream: a word that waited in a buffer looks new, and the sender needs state for each reader |
| What names a slice? | The exposure before it, the kind of file, and a range of 72nds. A stock cache can serve that, and it needs neither the id nor the size | The hash, which is not known beforehand. The digest before it, which still names two files after a restore |
| What if a copy is stale or damaged? | Only the news says what was decided. A file that does not match is pulled again under a random tag, from one upstream at a time | Telling which slice was bad, which needs a hash for each |
| Which HTTP client? | Netty's codec, with pipelined requests | The JDK's, which chooses the connection itself and cannot queue the decision behind the rows |
| What does a slow reader hold? | One piece of 64 KiB, and a soft reference to the file | A copy of its range: 800 MB for 300 mirrors. No reference at all: mirrors that catch up would evict each other's files between two pieces |
| What is a relay? | nginx for TLS on both sides, and Varnish, which streams one fetch to all who wait for it | One of our own: 80 lines of configuration do it |

Stripes, padding, heartbeats, the limit on unsent feeds with its evictions, and the sender's session for each connection are gone. The reader is larger than
before, since it now schedules and hedges.

## Figures

All are from separate virtual machines with HTTPS, 150 ms, 1 Gbit/s from each machine and 0.01% loss, in seconds after the acknowledgment. Those machines differ
up to twofold, and a burst loses more packets in their tunnels than that.

### Each change by itself

Each row had its own machine of 4 cores with three nodes on it, and two stand-ins for mirrors (one in the last two rows), on packets of 1,500 bytes. The rows
are 6.1 to 7.6 MB. Only their arrival is given, since the decision's mostly shows how fast that machine decides.

| sender | exposures apart | deliveries | median | 90% | worst |
| --- | --- | --- | --- | --- | --- |
| pushed, as in release 2 | 4 s | 138 | 0.19 | 0.42 | 0.97 |
| pushed, with heartbeats only on a ninth connection | 4 s | 138 | 0.28 | 0.44 | 1.29 |
| pulled and hedged | 4 s | 208 | 0.28 | 0.51 | 1.09 |
| pushed, as in release 2 | 30 s | 16 | 0.36 | 0.66 | 1.13 |
| pulled and hedged | 30 s | 16 | 0.24 | 0.32 | 0.35 |
| pulled from a stock kernel with cubic, on silent connections | 4 s | 134 | 0.88 | 1.01 | 1.13 |
| the same on 72 connections | 4 s | 31 | 0.58 | 0.72 | 1.10 |
| the same on 24, with requests held for only 0.1 s | 10 s | 18 | 0.46 | 0.78 | 1.04 |

**The stall of 4.5 s did not come in these runs, so they show no gain from taking the heartbeats away.** Its cause did: with heartbeats, 8 of 704 samples of the
kernel's state had an estimate under 1 Mbit/s, against none of 704 without them, and none of 2,112 when pulled. The connections of release 2 that we looked at were still in
BBR's start-up, where a low estimate is thought to do no harm. The patched reader of the second row brought nothing at 30 s, and we did not look into why.

**Why cubic needs traffic.** Linux forgets the window of a connection that has sent nothing for a retransmission timeout, which is over 200 ms. An empty answer every 100 ms prevents
that, and needs nothing new in the protocol or the mirror. More connections gain less, and take more than their share of a link.

### A whole mirror

Three nodes and two mirrors of 8 cores each, with every object's history, at `c2dd090`: before the resolver's index and the streams' chunks. Exposures came 4 s apart for
five minutes, so the crowded ones grew from 0.8 to 1.2 GB of alerts. An ordinary one is a tenth of a crowded one's rows.

| step ends | crowded: median; worst | ordinary |
| --- | --- | --- |
| published in the cluster | 0.25; 0.40 | 0.06; 0.08 |
| rows at a stand-in | 0.20; 0.67 | 0.08 |
| decision at a stand-in | 0.41; 0.68 | 0.14 |
| first byte beside the mirror | 0.48; 0.73 | 0.20; 0.39 |
| **99%**, of 104 and 50 deliveries | **1.16; 1.51** | **0.30; 0.49** |
| 99% beside a mirror of a mirror, both links far | 1.25; 1.57 | 0.38; 0.59 |
| plain TCP for both files, on 24 kept connections | 0.25, 0.32 | 0.18 |

The rows arrive at the floor. What remains is the deciding, one crossing for the decision, and 0.7 s of building and streaming at the mirror. The chain's first byte came
0.23 s later than the first mirror's, but it then streamed faster. One ordinary exposure reached the stand-in only after 1.4 s, at about the time that it connected. The first two crowded exposures on new connections took 2.3 and 1.6 s.

| a node freezes for 3 to 5 s | 99%, where 1.3 to 1.4 s was usual by then |
| --- | --- |
| one that does not lead, as the rows reach it | 1.60, 1.41, 1.54, 1.34, 1.50 |
| the leader, as the exposure is saved; before the shorter election | 3.91, 3.56, 2.65, 2.82, 2.87, 2.81, of which 1.1 to 2.3 s until it was published |

### Crowds

At `4d51297`, with packets of 60,000 bytes. Twenty mirrors were real, with 2 cores each, and the others were stand-ins. The *floor* is all mirrors' bytes over the senders' uplinks. The
figures are the arrival of both files, over 4 to 9 exposures each.

| mirrors | senders | floor | median | the slowest of an exposure: median; worst |
| --- | --- | --- | --- | --- |
| 20, until the mirror's first byte | 3 nodes | 0.5 | 1.4 | 1.7 at worst |
| 100 | 3 nodes | 2.3 | 2.7 | 4.1; 4.4 |
| 300 | 3 nodes | 7.0 | 7.3 | 17; 25 |
| 300 | 3 nodes with cubic | 7.0 | 7.3 | 10.4; 10.8 |
| 300 | 9 relays | 2.3 | 2.7 | 4.7; 5.1 |
| 300 | 9 relays with cubic | 2.3 | 2.9 | 4.4; 5.0 |

The median is at the floor, and the tail is loss. With BBR every connection starts at the speed that it last had alone: the nodes sent twice the feed's bytes, and the relays 1.6 times,
where cubic sent 1.2 times. Hedging sooner and more in a crowd gained nothing (4.8; 5.3), and was taken out again. Serving mirrors in turn might cure it, and was not built: a stock relay cannot do
it, and a mirror would take its wait for silence. A mirror's random choice of three also left the busiest relay with a tenth more than the mean.

With over eight mirrors a sender holds the rows until they are decided. With 300 behind relays, the leader then knew a decision after 174 ms, against 144 ms with none.

### Bytes

The target was 19 bytes a detection, and it is missed: the feed takes 21.9, where it took 25.5.

| part | bytes a detection |
| --- | --- |
| rows | 19.1, of which the positions are 11.8. Compressing each column's bytes apart would give 18.3 |
| decision, as it is stored | 6.4 |
| decision, as offsets from each detection's own cell | 2.8. The noise of two positions is 2.2 of that |

Coding a crowded decision costs a sender 50 core-ms. Only a mirror that runs the rule itself could do without it, and the rows would have to be recoded too to pass 19. That was
not built. A mirror could start the rule only when the rows had come, so it would finish later than the cluster's decision now arrives. With the uplink as the limit it would save an eighth of the bytes, and a
mirror that catches up needs the decision's file anyway.

## What went wrong

- **Three upstreams were met at once,** and each wrote the mirror's charter through the same draft file. Only real disks showed it.
- **A hedge went to a connection that was itself late with one,** so two dead connections could pass a slice between them. The simulation found it.
- **A connection that trickled on with a finished file was kept,** and new requests queued behind it. It is now replaced after 2 s.
- **That mended only half.** We also let the simulated link's delays end with the fault, which hid the rest. With delays that stay with their connection, 7 seeds of 716 still failed: a mirror
  with few connections and one upstream had nothing to hedge on, and took 16 s for each exposure in its window. A connection whose next answer is 10 s overdue is now replaced too. That is done only
  between two answers and blames no upstream, since on a link that is slow for all, a plain time limit would let no slice finish.
- **A relay's pool of connections made one mirror count as four,** since each connection that had once polled stayed listed. A request for slices now takes it off the list.
- **A relay whose node froze kept its mirror waiting for 15 s,** because its pooled connections lead there. That remains, so mirrors should name several relays.
- **A follower that had the decision 50 ms after the leader was hedged,** for 2% more bytes and no gain. An upstream that has not begun now gets its 0.1 s.
