# A smaller house

## The problem

Main Java had 173,441 lines, catalogues were to add about 2,500, and release 5 may have 163,832. No documented feature may go, the rolling upgrade from 4.1 stays, and whatever a release stored must still open.
The manual had 67,500 words, against an aim of 55,000. **The aim for Java is missed by far.** The manual met its aim at the second try.

## How we looked

| search | found |
| --- | --- |
| A walk of the bytecode from every entry point | About 20 methods that nothing calls, and about 70 short ones that only tests call. No whole class |
| Runs of six lines that recur | 519 pairs, of which 22 are the same to the letter. The first 120 are nearly all constructors, lists of options and constants |
| Methods with the same body but for their names | Three pairs, of 7 to 10 lines |
| Parameters that every caller gives the same constant | About 50, of which none guards a mechanism that could go |
| Interfaces with one implementation | Nine. Only `ShardStore` is large |
| Checks of a feature level before 4.1 | Only in the replay of old logs, and in the refusal itself |
| Reading | All of `cli`, `bench` and `arrow`, and most of `export`, the formats of answers, the copies of shards and the mirror's store: about 28,000 lines. Of the rest, only class comments and samples |

Of all lines, 69% are code, 11% blank, 10% comments and 9% imports.

## What went

About 630 lines in all.

| what | why it could go |
| --- | --- |
| `bench --feed-readers` and `--relay-url`, and the closing of a feed's reader | `--mirror` and the floods of the feed time that load. No page of 4.1.0 named them |
| `bench --extra-objects` | `load bench --grid-objects` does the same, and no page named it |
| The demo's own scratch cluster; the member commands' own orders | `Rig` and `ClusterOptions` had them |
| A mark on over 50 options that hid an empty default | `Usage` has the rule once. The help of all commands differs only by fewer empty defaults |
| Streams that stay on a late node, with their test | Only the Kafka publisher opened them |
| Methods that nothing calls; wrappers of `IOException` and SHA-256 | Commons IO and `ContentHash` have the wrappers |

## What stayed, and why

The review had listed mechanisms that seem to repeat. On reading, each pair has two different jobs.

| candidate | lines at stake (est.) | why it stayed |
| --- | --- | --- |
| Two stores of exposure files | 300 | A voter's file gives a receipt, and so has drafts, incarnations and a scrub. A mirror's can be fetched again, and is named by its history. Sharing one needs a migration of mirrors' folders, for a few dozen common lines |
| Two ways to copy a shard | 200 | Runs are fast, and pages are the same on all replicas. Pages alone mend a run that is damaged, change the number of shards, feed an export and resume on a narrow link |
| Seven schedulers | 300 | They order different things: threads by time used, memory by weight and eviction, reads by position. `Crew` and `SerialExecutor` are alike, at 105 lines together |
| Twenty classes on health | | We read their comments, and not their code. [The rules answer recorded stalls](one-judge-of-health.md), and we found none that another covers |
| Two kinds of timed subscriber in `bench` | 600 | One keeps a checksum of a whole stream and copies nothing, which `FarNight` needs to check on another machine. The other keeps each block, to check 5,000 filters. Joining them would change the instrument between the timings of two releases |
| `returning`, `sustained`, `bench-failover`, `--look-ups` | 600 | They overlap `scattered`, `rate`, `--kill` and `bench-objects`, but 4.1.0 documents them |
| Two writers of Parquet | 100 | They share groups and footers already. The export's dictionaries and statistics are its speed |
| Readers of Avro, Parquet and VOTable by hand | 2,000 | Their comments say how each library allocates whatever a stranger's header asks for, or takes a cut table for a whole one |
| `telescope` | 2,000 | It is ids, receipts, chips, coverage, and the readings by which an earlier release's exposure is still a repeat. The contract asks for all of those |
| Release 1's proof and runs; release 4's losses | 1,500 | What those stored must open |
| `ShardStore` as an interface | 100 | It is in files that were being changed |

We did not use `import module`, turn services into records, or move helpers that only tests call into the tests. Those would lower the count by thousands of lines between them, and remove nothing.

So the bound can be met only by giving something up. The largest candidates are the documented overlaps in `bench`, folders of release 1, and table formats that few surveys write. Each is for the survey to decide.

## The manual

We read all pages but those on Kafka, streaming, storage, filters, recipes, queries, look-ups, notices, owners, matching and objects. The reference states each rule once, and tersely, so plain sentences and examples make it longer.
Of the 75 most alike pairs among its 3,300 sentences, nearly all are a guide and its reference sharing one short fact, or are alike only in words.
What was said twice was mostly in the internals, which repeated constants and rules that their classes document. Those pages now give the idea and an example, and name the class. That saved 1,200 words.
We concluded that 55,000 words would take dropping rules that users rely on. **That was wrong.** We had looked for sentences that were alike, and most of the repetition was between the manual and the code.

### The second try

By then the manual had 68,900 words. We printed the comments of the 166 classes that the internals name, and of all 85 packages, and read each page beside them and beside `--help`.

| part | words before | after | what went |
| --- | --- | --- | --- |
| internals | 19,480 | 11,500 | Thresholds, queues and special cases that a class's comment or constants state, and the benchmarks' arguments. Each page keeps its idea, its formats and its argument for safety |
| reference | 33,800 | 27,600 | Options that `--help` prints, admin routes that the OpenAPI description has, bounds that only a flood meets, the sizes of blocks and caches, and the legends of `bench`'s output |
| guides | 12,450 | 12,200 | Little: they were mostly steps already |

No page moved to the journal, and no example that a test runs changed. The README's limits became a page of the manual, which added 330 words.
The price is that a few exact rules, such as the margins of eviction and the times after which a matcher is given up, are now only in the code. The pages name the class.
We did not shorten the association rule or the scores' formulas, since the verifier is written from them.
