# A survey's own columns on the way out

The store kept declared columns ([one kind of row](one-kind-of-row.md)), but alerts, filters and light curves dropped them. They had to come out without costing a survey that declares none, and without sending the others back to walking every history.

## Which columns an exposure has

| option | verdict |
| --- | --- |
| The whole list in each row of the register | Always at hand, but up to 10 KB in a row of 200 bytes, for ever |
| Each stream follows the riders as they pass | Convoys are shared, and ranges of time jump over rows |
| A count in each row | After a loss, the same count can mean other columns, and a stale list would give wrong bytes in silence |
| **A hash of the list in each row** | A node finds the start of the outlook's list that has this hash, or says 503. Chosen |

## The schema, and fastavro

The first schema defined the history's record in place, as `skytile.history.Detection`. That follows Avro's rules, and Java read it with recipe 2's schema. fastavro 1.12.1 refused it:
it matches no definition in the writer's schema with a *name* in the reader's, and recipe 2 only names the type of its history. Its makers know of this, but installed readers would fail for years.

| option | verdict |
| --- | --- |
| Tell readers to expand their schema | Programs that work today would break at a declaration |
| One record, with nulls in the entries | A byte for each column in each entry: 100 columns make a history 3.4 times as long |
| Define the record in an unused branch of a column's union | That column would no longer be a plain nullable number to other tools |
| **Define it in an empty array, `historyType`** | One byte and one odd field, only where the two records differ. Chosen |

## Speed

Core-µs for an alert on one thread (`OwnerBench`), with a history of 1,000 and floats of noise. The machine was busy, and runs differ by about a tenth.

| columns, and of those in histories | hot head | join, mostly hot | decoding a cold history | whole walk | light replay |
| --- | --- | --- | --- | --- | --- |
| 0 | 3.0 | 10.2 | 24 | 36 | 13 |
| 3, 1 | 3.0 | 9.5 | 37 | 72 | 17 |
| 3, 3 | 2.8 | 10.4 | 45 | 83 | 15 |
| 100, 100 (13 times the bytes) | 5.3 | 103 | 604 | 916 | 48 |

With 100 columns and none in histories, a hot head took 3.9 and a join 7.8. What each change gained alone:

| change | before | after |
| --- | --- | --- |
| A walk writes entries from the packed columns, and no longer through rows of extras, though it then decodes the core twice (3, 1) | 114 | 82 |
| The same with 100, 100 | 2,103 | 816 |
| A replay unpacks only its alerts' rows of a piece (100, 3) | 409 | 48 |
| Columns are written in the decoder's own loop, and not in a second pass (cold; 3, 1) | 44 | 37 |

The replay's cost was missed at first, since the benchmark timed only the newest alerts, whose rows are in memory.
A cold history with one column is still 1.5 times as dear as a plain one, for 12% more bytes. It takes a second read, of the run's side.

Whole clusters, in core-µs a detection: three nodes of two shared cores, one run each. Runs this short include much compiling, and the warm-up declares no columns.

| | before columns | none declared | 3, 1 | 100, 3 |
| --- | --- | --- | --- | --- |
| `paced`: 12,000 a second, histories from 100, 100 filters | 228 | 213 | 217 | 247 |
| `rate`: 60 exposures of 20,000, until published | | 14 | 16 | 49 |
| the same, until delivered | | 23 | 32 | 92 |

Other speed work lies between the first two columns, and one run cannot show 3%. So the owner's steps were timed side by side, eight times, just before and after the change.
With histories of 1,000 the medians were 2.52 and 2.54 for a hot head, 8.2 and 7.6 for a join, and 37.5 and 37.1 for a whole walk. No cost shows, within a spread of about a tenth.

A profile is a finer gauge. One node took 30,000 detections a second with histories of 400 to 600 and 300 filters, and had no column declared. Of 104 core-seconds, with the loading and without the compiler, **0.7%** lay in or below any method for editions, extras, sides or layouts.
Two thirds of that reads the records, which a node without columns would also do. The profile cannot see what columns cost other code, such as by larger objects.

On a quiet cluster of 3x8 at d5462b74, `bench paced --filtered 0 --mean-history 100` cost 56.7 core-µs a detection with no column, 59.2 with 3, and 135.9 with 100. Each is a single run.

## Memory

Every bound counted core records. An entry can now be 30 times as long, and its JSON longer still, since even a null has its name. So a layout has a weight, from which follow the detections of a page and the length at which a history is read in pages.
Sheets have fewer rows. `WideAlertsEndToEndTest` serves 128 columns, and a history of 15,600, from nodes of 512 MiB.

## Filters

A column is decoded from a sheet's heads when a filter first reads it. Filters name it by its declaration and not by its number, since a loss can renumber columns that still wait.

- Whole numbers use −2^63 for null, which a declared `long` may hold. Comparisons, `IN` and `IS NULL` get those rows as a second term. Arithmetic does not.
- A column may be called `end` or `case`. The SQL parser therefore never sees a field's name, only a row of z's.
- A Kafka topic's filter is a setting, which is read before the node knows the survey. Refusing only names that look like typing mistakes fails on real ones: `rb` is one letter from `ra`. So an unknown name halts its own topic, until it is declared.
