# The field is ready before its exposure

## The problem

A crowded exposure was decided 155 ms after its acknowledgment on 8 cores, where the floor is two synced writes. The first 58 ms went on
working out a search area and asking the tiles for the objects in it, and the rest on the rule. The leader had been idle for the 20 s
since the telescope announced the field.

## The index

At a pointing the leader now reads all objects of the field from their tiles, and works out each one's anchor and centroid. When the
exposure comes, it needs no search area and asks no tile.

| question | options | choice |
| --- | --- | --- |
| How does it follow decisions? | update it with each committed decision; or tag it with the last decided exposure, and load it again after any other | **Load it again.** An update is a merge of 2 million objects, which costs about as much as the load. It would also need the rulings of other leaders, and care for decisions that commit during a load. A tag needs neither: the copy is what the tiles said, or it is not used |
| What if it lacks some of the sky? | ask the tiles for the missing cells; or ask for everything | **Everything.** Merging an answer into the ready objects loses their index and anchors, which is most of the gain. The load takes a rim of an arcminute, so a pointing that is nearly right still serves |
| How many fields? | the newest; all that are announced; the oldest | **The oldest**, of up to three. A pipeline that is two fields behind its telescope would never use the newest. An exposure uses up the first pointing that holds its middle, and all before that one |
| Should a backlog use it? | | **No.** 120 crowded exposures of one field make 11 million objects, which is past any share of the memory. A backlog overlaps its reads with the rule already |

A load starts a second after the last decision, so that it takes no core from that exposure's alerts. So exposures that come faster than
that are decided as before.

## The rule

Milliseconds for a crowded exposure on one thread of a busy machine, as the lower quartile of 24. The decisions' checksum never changed.

| version | candidates | calibration | odds | the whole rule | the same from all 2 million objects |
| --- | --- | --- | --- | --- | --- |
| before | 142 | 87 | 37 | 342 | about 390 |
| an index of cells in place of galloping; each centroid worked out once | 120 | 66 | 28 | 289 | 400 |
| and a shortlist by ids alone, measured afterwards | 98 | 63 | 31 | 283 | 367 |
| and a loop that only touches the objects, before each pass | 97 | 65 | 31 | 256 | 268 |

The first guess was that mispredicted branches in the search cost the most, and the index was built for that. It gained a sixth, and
made the ready field *slower* than the tiles' answer. A profile then showed a third of the time in cache misses: the ready objects are 96 MB, and
each pass met each of them once, alone. A loop that does nothing else keeps many misses under way. Its first form, with opaque reads whose
values were dropped, changed nothing, since the compiler removed them. It now sums the values and checks the sum.

The detections' own index was first made with cells as small as the twins' radius. Its hash table then had an entry for nearly every
detection, and preparing took 56 ms in place of 41. With the candidates' cell size it takes 35.

Not built:

- **Each pair's gap stored once.** It would save about 50 of the 260 ms, which is 6 ms on 8 cores. It takes 20 more bytes for each pair, and the densest
  legal exposure has 16 million pairs.
- **Vector instructions.** The arithmetic is under a fifth of the profile, and the trigonometry has to stay `StrictMath`'s.
- **Starting the rule at the upload's node.** It would begin 25 ms sooner on the leader alone, and would delay the acknowledgment by sharing its cores.
