# The disagreements of 5.0.0's documents, settled

An independent reading of 5.0.0 listed 21 places where its documents disagreed, and 15 statements of 4.1.0 that had become weaker or had gone. Each was held against the manual and the code of 5.1. [The same was done for 4.0.0](settling-the-promises.md).

*Run* means on real processes, once. *Read* means that only the code or an existing test was read.

## Disagreements

| | subject | verdict |
| --- | --- | --- |
| D1 | Does the minute need the voters' majority, or the tiles'? | Settled before: placement makes one imply the other, and the manual names the zones where it cannot |
| D3 | "Any mix" of faults, against the guard's limits | Words. The promises now point to the exceptions that they already listed |
| D4 | Bytes never change, but a lost id may get others | It stands. That takes a loss and then `reopen`, and the contract allows it within another timeline |
| D5 | A wait ends at publication, or at the subscriber | Two measures, and each page says which it means |
| D11 | A range of time also needs the newest saved exposure | The manual is right. Without that it could end before a saved exposure of the range |
| D17 | Owners' state is in memory | It stands. The detections are durable, and that state is a cache of them |
| D18 | Declared values are kept bit for bit, or rounded | Both hold: a value of the column's type is kept, and another is rounded to it. Past 96 MB is a refusal |
| D26 | One slow node delays no alert | The manual now says a slow disk or link. [Other causes](bugs/replica-slow-for-another-cause.md) have their own account |
| D36 | Saved on a majority, or on one tile's replicas | The contract now allows both, and the concepts say so |
| D37 | Lost offsets resume at the fork; clocks order forks | Mended before: [no clock is needed](kafka-offsets-without-a-clock.md). A forgotten timeline repeats, as the contract now says |
| D38 | Stock consumers need special settings | Commits no longer expire by a clock. What is left is among the README's known issues |
| D39 | Coverage is awaited, or given up at the deadline | The contract now lets a deadline give up silent writers. Without one, [a second coverage](bugs/second-coverage-is-not-awaited.md) was lost, and that is partly mended |
| D40 | Text that could change a unit; a resend by chips | The resend is a 200 now. The README's known issues have the text, and say that it gives wrong values |
| D41 | Forks that refuse no `after=` | They stand, for a reader with neither timeline nor digest, which no rule can tell from a new one. The manual lists them |
| D42 | A lost lead site costs 4 to 5 s, or up to 10 | The guide had left out two runs, and now says 4 to 10 s |
| D43 | The minute, beside waits of 174 and 415 s | The promise ends at publication, and those waits at subscribers of starved nodes. They stay a known issue. The 1.1 s was of another build, and has left the README's row |
| D44 | Topics and catalogues never change | A replaced catalogue [is a 409 now](bugs/stream-resumes-on-a-replaced-catalog.md). A new `kafka-from` makes the topic again at higher offsets, as the contract allows. A mirror's topic stops, and gives no wrong alert |
| D45 | No record expires, but notices do | Words: no *alert* expires. That groups and topics make no notice stands, since they concern one subscriber |
| D46 | `latest` may not have the id of new alerts | It stands. Each record names its own schema, and `latest` is meant to read them all |
| D47 | Nothing is guessed from names | That is of wholeness and order. `.missing` and `.skip` are orders, `.part` only holds a file back, and a coverage's name counts only without a manifest |
| D48 | The old `riseRate`, and 4.1.0 in a sample | The sample was mended before. The schema's text [has its own account](bugs/schema-text-gives-the-old-rise-rate.md) |

## Statements that had gone

| | of 4.1.0 | verdict |
| --- | --- | --- |
| J29, J31, J32 | A majority's disks; stock consumers; waiting for coverage | As D36, D37 to D39 |
| J30 | A slow voter breaks the minute only if the decision cannot pass | The words are back. They rest on [4.1's measurement](bugs/slow-needed-voter-misses-the-minute.md), which was not repeated |
| J33 | Room for 12 million objects near an exposure | Mended before, and the manual has it |
| J34, J35 | Speeds, and who suffers under overload | Measurements, of which the manual has today's |
| J36, J37, J39 | Association, resends, and upgrades | They stand, and the changelog told of each |
| J38 | The watcher may be killed at any time, asks the cluster every 2 s, and rechecks what changes | Run, bar the 2 s, and the words are back. The kill did not hold: it could lose [chips](bugs/cut-off-watcher-counts-as-dead.md) or [a receipt](bugs/restarted-watcher-never-gets-its-receipt.md), and both are mended |
| J40 | `problems` is empty; a repeat with another past is a 409; all is sent before a schema's cut | Run, and back. All 20,015 earlier alerts came before the cut |
| J40 | The heartbeat is never held back | Read, and back, with the exception that a full connection takes none |
| J41 | A killed restore goes on | Run to its end, and read for what it keeps. It is back |
| J41 | No DTD is opened; 160 spare descriptors | Read, and back. `ConversionTest` has the first |
| J41 | A load checks every row first; a half-promoted node does not start | The manual has both |
| J42 | A wrong checksum or argument raises | Back. `test_arguments.py` has the second, and the first now has a test |
| J42 | The page's prefix, Back and keys; five admin routes | The manual has the first. The routes are in `/v1/openapi.json`, to which it points |
| J43 | Three caveats | The cost of a backup's addition is back. Starved nodes are a known issue, and the journal says which runs were verified |
