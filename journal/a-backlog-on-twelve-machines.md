# A backlog on twelve machines

## The question

One machine gave twelve nodes two cores each, and they delivered [2.1 times what three did](one-matcher-for-a-batch.md#results). It cannot give them four, and it has no real links.
What do twelve machines of four cores deliver beside three, and what do they wait for? That takes twelve machines and a sender.

The load is 16 million rows after six visits of each field, with 20 uploads open. The fields lie in a row and overlap their neighbours by 3%: forty fields of 40,000 rows, or four of 400,000.
A tenth of the stars lie in one cluster. Twelve readers take the whole stream in parts, each on the machine that serves its part. A throw-away patch noted every stage and every call.

The machines are virtual, 2 ms apart, and their links are tunnels that use their cores. Other guests took up to half of a machine's time, and not always the same machine's. Every figure is one run.

## Where the time went

**The limit.** Three full machines spent 21 core-µs on a delivered row. At that price, 12 and 48 cores need 28 and 7 s. No link carried over 40 MB/s, and no disk was busy for over a sixth of the time.

| | ordinary, 3 machines | ordinary, 12 | crowded, 3 | crowded, 12 |
| --- | --- | --- | --- | --- |
| time, and the limit, in s | 33.9; 28 | 22.0; 7 | 48.0; 28 | 19.1; 7 |
| million alerts a second | 0.47 | 0.73 (1.5 times) | 0.33 | 0.84 (2.5 times) |
| all saved; all decided | 7.5; 26.5 | 16.1; 18.8 | 5.1; 33.6 | 2.9; 17.7 |
| appended: half of the machines, 90%, the last | 26.6; 26.6; 26.6 | 18.8; 19.1; 19.9 | 33.8; 33.8; 33.8 | 18.2; 18.2; 18.3 |
| delivered: half of the parts, 90%, the last | 33.5; 33.9; 33.9 | 19.9; 21.3; over 22 | 42.8; 47.8; 48.0 | 19.1; 19.1; 19.1 |
| share of the cores: the node computing | 71% | 39% | 64% | 36% |
| the node in the kernel, sending and writing | 13% | 8% | 10% | 6% |
| tunnels and readers | 7% | 6% | 6% | 7% |
| taken by other guests | 2% | 10% | 8% | 14% |
| waiting for the disk | 0.2% | 0.2% | 0.2% | 0.1% |
| idle | 7% | 36% | 12% | 37% |
| core-µs a row; the busiest node over the mean | 21; 1.03 | 30; 1.23 | 27; 1.06 | 24; 1.66 |

The crowded parts had the same checksums on three machines and on twelve. In the ordinary run on twelve, our script stopped the nodes before the slowest machine's reader had ended, so that column is too kind.
`bench rate` then ran 100 overlapping exposures on the twelve, held every part against the plain stream and ten exposures against the verifier, and found no mistake.

An exposure's steps, in ms, as the median and the slowest 1%:

| step | ordinary, 3 | ordinary, 12 | crowded, 12 |
| --- | --- | --- | --- |
| its upload, in all | 346; 616 | 708; 1,780 | 1,409; 1,809 |
| of that, waiting until the one before is parsed | 67; 216 | 267; 747 | 297; 679 |
| and until the one before is on its disks | 31; 116 | 162; 826 | 209; 573 |
| waiting for a place among the batches | 10,349; 18,628 | 75; 1,751 | 4,491; 12,621 |
| reading the objects | 80; 276 | 199; 850 | 509; 1,104 |
| **waiting for its neighbour's additions** | 319; 615 | 365; 1,354 | 672; 2,217 |
| the rule | 46; 143 | 21; 183 | 301; 1,098 |
| from its neighbour's verdicts to its own: the median; the mean | 64; 65 | 36; 53 | 451; 402 |
| from decided until appended everywhere | 50; 188 | 597; 1,845 | 572; 1,373 |

**Twelve machines wait for the chain of neighbours.** In each run, the time until all was decided is the number of exposures times the mean link. That mean takes in every pause of every machine, one after another.
The crowded run also had only about five batches under way, since no more than four may lie near a new one.

The last were last because their machines were slower. One needed 1.5 times the processor time for the same work, and lost a third of its time to other guests. It also took every twelfth upload, which all later ones then waited for twice.
Parts do live where they are read: the calls that build alerts moved under 0.6 MB between nodes for each 18 MB that was delivered, heads from a slow node included.

## Guessing at the edge

| option | a link | why not, or why |
| --- | --- | --- |
| redo only the rows that the neighbour changed | the medians, the far edge's verdicts and a message | it needs a second form of the rule, and the chain would still add up every pause |
| go ahead on a guess, and have the leader drop all later batches after a wrong one | none | one wrong guess would waste a second of the whole cluster's work |
| **go ahead on a guess, and hold the result until the true additions have come** | a message | a wrong guess costs one link, as every link did before |

[The earlier entry](one-matcher-for-a-batch.md#the-options) had dismissed guessing, since a neighbour always changes something. That is the wrong thing to guess at.
A neighbour on the left moves the medians by a hair, and what an exposure adds on its right is only which object each row joins, and its chip's shift. So verdicts that lack the left neighbour nearly always give the right one its exact bytes.
A batch makes that first attempt only if it is asked for a guess before its own neighbour's has come. The leader allows no guess where three batches lie near each other, as in a stare.

The log, the files and the leader's order did not change. The matcher's part is one small class, and its test tries every order of its events, with guesses that are right, wrong and lost.

We asked twelve machines again whether they still wait, and whether three lose by the work that is done twice. These were calmer machines. The timed run came straight after the six visits, so alerts had 290 bytes for 460.
**Do not compare these figures with the first table's.** Three clusters of three ran side by side, on different machines. All runs of one load gave the same checksums.

| million alerts a second | 12 machines: published; delivered | 3 machines, delivered | the rule's attempts for each exposure |
| --- | --- | --- | --- |
| ordinary, no guesses | 1.35; 1.33 | 0.41 | 1 |
| ordinary, with guesses | 1.75; 1.53 | 0.50, 0.45 and 0.39 | 1.4 to 1.7 |
| and three batches for each node, and files that do not wait for the one before | 1.88; 1.52 | | 1.7 |
| crowded, with guesses | 1.52; 1.46 | 0.66 | 1.3 to 1.4 |
| and eight batches in one place, for four | 1.50; 1.47 | 0.33, with 12 batches dropped | 1.2 to 1.4 |

The median link fell from 39 to 9 ms. Twelve machines were then 22% idle, and the four slowest 6%, so the slowest machines' cores now set the rate. Neither of the two other changes gained anything, and neither was kept.
On these calm machines the old code already gave 3.3 times. The first run's 1.5 was the chain and the noise together.

## Where the time goes now

We asked a third set of machines what the first table's loads give now, and where crowded fields stop scaling. The build also had that hour's other changes. The checksums were those of the first table, and the same on three and on twelve.

| | ordinary, 3 machines | ordinary, 12 | crowded, 3 | crowded, 12 |
| --- | --- | --- | --- | --- |
| time, and the limit, in s | 36.2; 28 | 11.2; 7 | 40.8; 28 | 15.8; 7 |
| million alerts a second | 0.44 | **1.42 (3.2 times)** | 0.39 | **1.01 (2.6 times)** |
| the same only published | 0.61 | 1.93 | 0.70 | 1.28 |
| all saved; all decided | 10.8; 26.3 | 7.9; 8.9 | 5.3; 28.5 | 2.5; 15.0 |
| appended: half of the machines, 90%, the last | 26.3; 26.3; 26.3 | 9.0; 9.0; 9.1 | 28.6; 28.7; 28.8 | 15.3; 15.3; 15.4 |
| delivered: half of the parts, 90%, the last | 34.7; 36.2; 36.2 | 10.2; 11.1; 11.2 | 36.5; 40.8; 40.8 | 15.6; 15.7; 15.8 |
| share of the cores: the node computing | 70% | 57% | 65% | 37% |
| the node in the kernel | 12% | 11% | 10% | 6% |
| tunnels and readers | 7% | 10% | 8% | 7% |
| taken by other guests | 2% | 3% | 2% | 7% |
| waiting for the disk | 0.1% | 0.1% | 0.2% | 0.1% |
| idle | 10% | 20% | 13% | 43% |
| core-µs a row; the busiest node over the mean | 22; 1.03 | 23; 1.18 | 23; 1.09 | 20; 1.39 |
| the link: the median; the mean, in ms | 33; 64 | 9; 22 | 665; 575 | 408; 308 |

Three machines gave 0.47 in the first table and 0.44 here, on other machines. Against the better of those, twelve give 3.0 times. The second attempts cost about half of the rule, or by estimate 2% of a delivered row.

**Ordinary exposures are within twice the limit, and now wait for the slowest machines' cores.** The four parts that ended last were on machines that were 4 to 10% idle, while the fastest was 48% idle. Every node has the same share of the shards, whatever its speed.
That is also most of the 1.18. Measured against each node's own time for delivery, the busiest is the leader, at 1.08. In the earlier run with lighter alerts it was at 1.18, and with crowded fields at 1.2 to 1.25.

**Crowded fields still wait for the chain.** The last two loads have no run that is only published, so their alerts are lighter.

| crowded fields in a row | 3 machines | 12 machines | ratio | idle, on 12 | links in series |
| --- | --- | --- | --- | --- | --- |
| ten | 0.54 | 1.52 | 2.8 | 34% | two in ten |
| four | 0.39 | 1.01 | 2.6 | 43% | two in four |
| one | 0.50 | 0.79 | 1.6 | 56% | every one |

A field's next visit needs its neighbour's true additions at their edge, and the neighbour needed those of its last visit. No guess can cut that, since both are about the same stars.
With ten fields the run is short for its exposures: each takes over 2 s from its upload to its alerts, and all take 10.

**One crowded field stops scaling at 0.9 million rows a second on machines of four cores,** or at about five of them. A link takes 450 ms, of which the rule is 250. The rest is the additions: working them out, packing, sending and adding them.
We had estimated 2.5 million on two cores. Only faster or more cores in one machine raise this.

## A shorter link for crowded fields

Those 200 ms were all on one thread at a time. Sorting, packing, unpacking and adding now go in stripes. And a future calls its newest waiter first, so a matcher packed three answers before the one that the chain waited for. It now answers in order.

These are ms for 400,000 rows on four quiet cores of one machine, as the range of three runs each, taken in turn. The sums were the same, and so was the processor time.

| | the rule | working out the additions | packing | unpacking | selecting | adding | all but the rule |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 111 to 121 | 39 | 14 | 7 | 8 | 15 | 83 to 84 |
| in stripes | 111 to 122 | 15 to 16 | 9 to 10 | 4 | 8 | 6 | 44 to 45 |

So the link is a fifth shorter, without the order of the answers, which this does not time. **It came after the last run on separate machines, and the tables above are without it.**

## A fault on the way

The simulation's slow disk held a backlog for 1.59 s, where its test allows 1.5. A slow node could not hand over the additions of a batch that it had finished, and the leader rested the node that had asked for them.
That was possible before this work, and a shift in the random draws showed it. A matcher now says which node held it up. Over 30 sites, of which the test takes five, the worst wait is 1.55 s and the next 1.31: each node still finds a slow one by its own timeout of 0.6 s.

## What we did not build

- **A guess from only the chips at the edge.** It would cost a fourteenth of the rule, and could cut the links between neighbours too. But its medians would be off by about 1.5%, and by our estimate that changes some row's object in two guesses of five at a crowded edge.
- **Packed requests for objects, and packed slices.** They are 2.6 and 4.6 of the 10 MB that an ordinary exposure sends between nodes. Calls and tunnels together take a sixth of the processor time on twelve.
- **Shares of the shards by each machine's speed.** The slow machines changed from one minute to the next.

## Small exposures

Three nodes on two quiet cores each took 4,000 exposures of 1,000 rows, of 400 fields in a row. They saved 179 a second, published 161 and delivered 113, in one run under the profiler. **The aim of 300 is missed.**
The nodes were busy for 92% of the time, so nothing waits. The aim allows 20 core-ms for an exposure, and one took 49:

| heads and sending | compilers | matching, appending and flushing | collection | uploads, calls, the log and the control thread |
| --- | --- | --- | --- | --- |
| 16 | 7 | 12 | 5 | 7 |

A quarter of the leader's control thread went on two passes that grew with the queue. Every open upload worked out the zones and a digest at every change, and a stream over the undecided exposures counted them all first. Both are gone. By the profile that is 0.3 ms, and we did not time it.

## Losing the leader's site

Three nodes in three sites 150 ms apart took twenty exposures of 5,000 rows a second, on eight quiet cores. Our copy of the rig waits for the nodes' warm-up, and counts no files and replays nothing.
The leader's site was cut off in silence, with the telescope and the subscriber at another. The worst exposure was acknowledged after 2.2 s, and its alerts came 2.6 s after it was due, in one run.

Two other runs measured the rig. One began while the nodes were warming up, with 1,500 MiB each, and the first decision came 3.9 s after the loss.
In the other, the rig had moved the lead by freezing leaders. The voters took those for false alarms, and so bore with the lost one for over 4 s, as they are meant to.

With the telescope's own node lost too, the next leader had committed 1.3 s after the loss. But the rig's sender, which takes 2 s to leave a node, sent the first open upload again only after 3.1 s.
That was decided 1.1 s later, of which 0.5 went on a new connection's slow start. So **this case took over 4 s with that sender.** We did not time it with `ingest`, which leaves sooner.

## The delay that `--round-trip` adds

We had suspected it of the low rates on one machine. Those were the first runs with overlapping fields, and 14 exposures a second is a link of 70 ms on two cores, so the chain would explain them.
Our two runs with and without the delay both ran into our own time limit, so that is not shown.
