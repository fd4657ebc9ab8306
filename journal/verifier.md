# The verifier

## The problem

It must check exact histories for tens of millions of detections, share nothing with the server, and never
raise a false alarm, since a fault test that cries wolf gets rerun until it passes.

## Histories as digests

Keeping every light curve would take as much memory as the cluster has disk: 5 GB for one crowded field. A
history only ever grows at its end, so the verifier keeps a count and a running 64-bit digest for each object, and
folds each received history the same way. The loss is that a report says which alert is wrong, and not which of its
detections. Records are read an exposure at a time across all streams, so nothing else grows. One crowded benchmark
checked 2.8 million alerts on top of 21 million past detections this way.

## Two HEALPixes cannot agree on every id

A cell of order 29 is 2⁻²⁹ of a base cell, and a double has 53 bits, so two sound formulas put a few random
positions in ten million into different cells, and far more of those that lie exactly on RA 0 or a base cell's
edge. With two million objects in one field, an exact comparison would sooner or later fail a right answer.

| option | why not |
| --- | --- |
| copy the server's order of operations | then a mistake in it is copied too |
| take the id from the stream, and check only that it is near | an object split into two neighbouring cells would pass |
| **work out the id, and allow another only if a nudge of 10⁻¹⁰ degrees gives it, and only the first time** | chosen |

The verifier works in the projection plane, and the server by rings and faces. They agreed on all of 50,000
positions, half of them within an arcsecond of a pole, a corner or an edge, and the allowance applied to under 100
of them. Neighbours are found in a hash of cubes around unit vectors, which has no edges at all.

## Recipe 2: a second rule from one page

Recipe 2 rounds offsets from the anchor to whole micro-arcseconds and sums them, so the last bit of an anchor can change a later
decision. The allowance above could not survive that. [The rule's page](../docs/reference/association.md) now fixes the order of every operation,
cells included, and the verifier follows it exactly. A mistake in the page's cells would be shared, so `CellsTest` holds them against healpy.

A model that had not seen the server's version wrote the verifier's from that page alone. The two agreed at the first try on the objects,
confidences and shifts of 5,000 random scenes of 8 exposures, with pile-ups, four radii and pasts under recipe 1. Nine faults were then planted in
the verifier's rule, one at a time, and each showed within 31 scenes. `RuleAgreementTest` keeps 100.

On a machine at a load of about 65, an exposure of 400,000 detections took the verifier 0.7 to 0.8 s by recipe 2 once warm, and 0.3 to 0.6 s by
recipe 1.

An audit takes each exposure's recipe from the schema of the next recorded alert. Taking recipe 1's objects as given was the other option. It would
have left those exposures unchecked, and needs every one of their alerts in the record.

## What it leaves out

Evaluating `where` would need a second SQL parser, or the server's, which would check nothing. So a filtered
stream is checked for what it has, and the benchmark, which writes each of its filters twice, checks for what it lacks.

## Can it fail?

A test builds the record of a flawless cluster from the server's association code, and falsifies it in some thirty
ways, each of which must break exactly the promises that it should. That caught one wrong guess of mine, in the
test: changing the id of an alert that has a twin breaks the order as well.
