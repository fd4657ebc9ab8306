# TAP: a translation into `where`, and jobs that only wait

Astronomers ask catalogues questions with TOPCAT, STILTS and pyvo, which speak TAP and ADQL. We had a table of objects, and a compiler for conditions on it.

## The parser

| candidate | licence | verdict |
| --- | --- | --- |
| VOLLT's ADQL library, which TOPCAT uses | LGPL 3 | The true grammar. But its maintainer's request for a Maven release is still open, and Debian has 1.5, which predates ADQL 2.1. We would have to carry its jar, and a second parser |
| Apache Calcite | Apache 2.0 | A whole planner, with many libraries, for one `SELECT`. Not tried |
| JSqlParser | Apache 2.0 or LGPL 2.1 | **Chosen.** It is released often, has `TOP`, and already parses `where`, so the two languages cannot differ on precedence. ADQL's geometry is plain calls of functions |

JSqlParser's breadth is its fault. It has hundreds of keywords, and a survey may call a column `value`, `limit` or `interval`. Clauses of other dialects hide in fields that nobody would think to check.
So one regular expression splits the text by ADQL's rules, unsupported words are refused by name, and the parser sees each name as `w17` and each string as `'w18'`. Each token has its own line, so an error's line is the token's number.
That had one surprise: a line that holds only `/` ends a statement, as in Oracle's shell, so `30/60` was a syntax error.

## One evaluator

The tree is written out again in the language of `where`, with only the table's own names, numbers and fixed words. The owners compile that as they do any query.

- `CONTAINS(...) = 1` becomes `cone(...)` itself, since a cone that is compared with a number skips nothing.
- `DISTANCE(...) < r` becomes a cone an arcsec wider, and the comparison. The cone alone would decide the rim by other arithmetic than the distance that the user selects. Among a million objects this took 23 ms and 60 core-ms, against 51 and 190 with no cone.
- `TAP_SCHEMA` needs conditions on text, which `where` lacks. A second, small interpreter was the obvious way. Instead those tables pose as objects whose declared columns hold each text's rank, and any condition on a text becomes the list of the texts that pass.
  The same rule serves `lastBand > 'g'` and `LIKE`.

## Jobs

The plan was a purely synchronous service. But `stilts tapquery` sends a job unless it is given `sync=true`.

| option | verdict |
| --- | --- |
| refuse jobs | STILTS fails with its stock settings |
| run them in the background, and store the results | work and disk for clients that have left, with limits of their own |
| put the query into the job's URL, with no state | any node could serve it, but its phase could never change, which the standard demands |
| keep the parameters, and answer when the result is fetched | **chosen.** It shares all the limits of a synchronous query. A job lives on one server, so a proxy must keep a client's jobs together, and two fetches may be as of different exposures |

`taplint` 3.4.7 then ran with its default stages. It found five missing foreign keys of `TAP_SCHEMA`, a `TIMESYS` that no column used, and no `Server` header. It now reports no error and no warning.
Its three "failures" are the stages for what we do not offer: uploads, examples and observing plans.

CSV cannot mark an overflow. As for the cone search, a table that our own limit would cut is refused.

## Times

One node with 995,563 objects and 500,000 exposures, on eight cores that other work kept busy. Medians in ms, with all 43 columns.

| interface | a cone, 24 rows | a rare flux, 58 rows | 100,000 rows |
| --- | --- | --- | --- |
| `/v1/objects`, CSV | 19 | 12 | 660 |
| `client.objects` | 22 | 21 | 510 |
| TAP, CSV | 19 | 12 | 730 |
| TAP, VOTable | 23 | 13 | 1,420 |
| pyvo | 21 | 23 | 9,200, mostly in its own parser |
| STILTS, as a job, with its start | 440 | 460 | 2,240 |

`COUNT(*)` took 13 ms, and refusing 7,000 open parentheses 10. A binary VOTable might shorten pyvo's time, and was not tried.

## Floods

`bench-floods --scale 0.25` ran three times with 300 clients, on five cores that other work shared. The figures are the live subscriber's wait, as a multiple of its usual one. The target is 2.

| flood | runs |
| --- | --- |
| `status`, for comparison | 1.2, 1.8 |
| `objects` | 1.5, 1.9 |
| `objects-table` | 1.4, 2.3, 1.3 |
| `objects-list` | 1.1, 2.0 |
| `tap` | 1.4, 2.5, 1.3 |
| `tap-schema` | 2.4, 3.4, 2.2 |
| `coverage` | 2.7, 2.6, 0.9 |

The runs differ by more than the floods do, so they do not show that the target is met. `tap-schema` missed it each time.

A quiet machine then gave 3.4 for `tap-schema`, 2.7 for `coverage`, and 2.0 to 2.1 for `tap` and `objects-table`. We suspected work outside the class of queries, but **the gauge was wrong**.
It took the usual times once, and each exposure lengthens the field's histories: an exposure's alerts had 92 MB when the usual times began, and 137 MB six floods later. Each flood is now held against the exposures just before it.

These are single runs on a quiet 3x8 with 300 clients, each the median of seven exposures. The last two columns changed the scheduling of the queries' threads from outside.

| flood | as it is | time slices of 20 ms | `SCHED_IDLE` |
| --- | --- | --- | --- |
| `tap-schema` | 1.64 | 1.25 | 1.21 |
| `coverage` | 1.18 | 1.07 | 1.13 |
| `tap` | 1.69 | 1.50 | 1.14 |
| `objects` | 1.44 | 1.17 | 1.12 |
| the usual wait | 0.15 to 0.20 s | 0.24 to 0.27 s | 0.24 to 0.27 s |

So these four meet the target. The later columns also had a warmer compiler and a longer usual wait, which flatter them. Neither was built: under `SCHED_IDLE` a thread that holds a lock can starve, and `coverage` gave a third as many answers.
The run came before [the fix to the garbage of XML answers](bugs/xml-answers-flood-the-collector.md). `objects-table` and `objects-list` were not timed again on a quiet machine.

`objects-table` had shown no answer at all. The flood's clients name themselves as a proxy would, so their CSV [is made once before it starts](bugs/csv-cut-hidden-by-a-proxy.md), and 800,000 ordered rows outlasted the flood. An ordered row cost 30 core-µs among 3 million, since each is fetched from another place.
A flood now runs until an answer has begun, and fails if none does.
