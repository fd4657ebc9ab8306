# The declared camera, and chips over HTTP

## The problem

A camera's pipeline is often 200 workers that share no folder. Release 4 took an exposure only as one request, so they had to write to one place, where the watcher guessed from names when all had come.
When 25 of 200 writers died, or an exposure never came, the survey stopped until someone made marker files, and `status` showed no problem.
Nor could the cluster refuse a short exposure, since it did not know the camera.

## Declarations

The camera, units, catalogues, groups and topics must each be as durable as an exposure, so they share one command that sets or removes a small document.

- **They ride in the outlook**, which already reaches snapshots, backups, mirrors and promotions. Riders were the other candidate, but a rider is hashed into an exposure's link, and a camera must change no alert.
- **The log's only condition is the next number.** The leader judges a compare-and-set, logs the change under that number, and judges again if another took it. A condition on the document's own version would let a delayed copy of "create" take effect after a removal.
- **An upload reads no ledger for them.** A quorum read for each upload is the simple way to be current, but it costs a far site the round trip that `PresumeSave` exists to save. So a node reads under what it last heard, names that in the terms, and the leader refuses terms that are out of date. Bad input is refused only after a quorum read, so without a leader it is a 503.
  My first version also checked the terms after the commit. A declaration in that moment would have had a saved upload read again, perhaps under other units.

## Where chips meet

| option | why not, or why |
| --- | --- |
| Stage each chip durably, and answer at once | A second kind of acknowledgment, with its own files, losses and backups |
| Gather on a node that the id picks | It needs its own agreement on who gathers, and two gatherers would each save short at the deadline |
| Gather on the leader, and hold each request | Chosen. There is one leader already, and an answer is the usual acknowledgment |

Only the last was built. The node that takes a chip parses it, so that work spreads. It then keeps only hashes. Keeping the rows would have hidden a failover from the workers, but the waiting chips could then fill the memory that the last one needs.

- **Threads.** The server allows 256 handlers with a token, and two exposures of 200 chips are more. A chip's request now gives up its thread and permit while it waits (`Response.Later`), and its body is not read before its turn. `ChipsEndToEndTest` sends 256 chips in turn among 1,024 out of turn, to one node from one address.
- **Refusals.** Each request is put to the ledger with a stand-in for its exposure. So chips get every rule of a whole upload without a copy of any, and before they take memory. The price is that a bad body out of turn is a 425 before it is a 400.
- **The deadline** restarts only for news. If a repeat counted, clients that retry every 2 s would put it off for ever. A chip in transit holds a lease of 1 s, which its node renews.
- **A wrong `mjd`.** Refusing whoever disagrees with the first chip lets one typo refuse 199 workers. Each time and band gathers apart, and the smaller group is refused after 2 s.
- **A resend** of an exposure that a deadline cut short must lack the same chips. The receipt holds the content's hash, so the leader tries what it has whenever chips pause, and no worker needs to know which were missing.
- **A repeat of one chip** is compared with the exposure's file. A hash for each chip in the register would answer for ever, but would add 1.6 KB to every row. Once the file is gone, [the shards give the rows](bugs/old-chip-with-a-receipt-is-not-compared.md).
  Reading the rows back from the shards (`Region.ofExposures`) would close that gap, at the cost of a scan of old runs.
- **Doubts.** A skipped row can take another chip's outline away. I first cleared a chip's doubt when its rows came, which made the bytes depend on the order of arrival. Doubts are now kept by the chip whose table raised them.
- **`skip ID`** is a declaration, with the id that ID would have followed. Letting it mean "everything up to ID" was shorter, but would give up an earlier exposure that is only late.

## Measured

All nodes and the sender shared three cores of a machine whose load was about 50, so these are upper bounds. An exposure had 400,000 rows of CSV, in 200 chips. The times are medians and ranges.

| from the start of the last chip to its answer | one node, 9 runs | three nodes, 15 runs |
| --- | --- | --- |
| the other 199 chips have come | 0.09 s (0.06 to 0.16) | 0.31 s (0.17 to 0.46) |
| all 200 are sent within 40 ms | 0.40 s (0.36 to 0.64) | 0.57 s (0.42 to 0.95) |
| the same rows as one upload | 0.26 s (0.20 to 0.37) | 0.34 s (0.26 to 0.53) |

The aim is 0.3 s. One node meets it, three on the same three cores are at it, and a burst misses it there. It has not been measured with cores for each node.
With three nodes, joining and checking took 10 to 67 ms, and the ordinary save 58 to 195 ms. In a profile of bursts, over four fifths of the readers' time was parsing, and the leader's bookkeeping was about a twentieth of its samples. So no speed work was done.

In a night of 100 exposures, with 200 Python workers, a deadline of 2 s and `--at-least 100`, 50 workers were killed at the 41st exposure and the leader at the 71st. Nobody acted.
All 16,977 acknowledged chips had their alerts, and no living worker was refused. Exposures were answered a median 0.09 s past their deadline, and at most 0.20 s, but for 1.01 s in the election.
`ChipWorkersEndToEndTest` does the same with the Java client.
