# Running thousands of filters together

## The problem

Each stream [ran its own filter](filter-evaluation.md) over every alert. At 5,000 subscribers and 100,000 alerts a second, that is 500 million decisions a second, nearly all of them no.
The work should follow the rows and the hits. Subscribers also come and go by thousands, so nothing may be built anew from all their cones at each change.

Figures are one thread's processor time in `SieveBenchmark`: 5,000 thresholds, pairs of thresholds, ORs, cones, regions, lists of ids and watchlists of 10 to 100,000 rows, which give 1.7 hits a row.
The machine had a load of 20 to 150, and equal runs differed by up to half.

## What we weighed

These were argued through and not built.

| option | why not |
| --- | --- |
| File each filter under its most selective term, or in a tree of shared terms | Which term is selective depends on the night. `nHistory = 0` passes everything in a new field and nothing in an old one |
| For each interval of each expression, the set of filters that pass | Its memory is the square of the filters, and every change makes it again |
| One ball tree of all cones | Each long watchlist that comes or goes rebuilds it |
| A new evaluator that gives only the true rows | `(a = TRUE) = TRUE` needs the false rows of `a` too, so 32 parentheses would cost 2³² passes |

## The choice

The column evaluator stays, and now runs on any subset of rows. Each term has a *form*, by which equal terms of different filters are known. A filter is taken apart into ANDs and ORs of *checks*, cheapest first,
and each check sees only the rows that are left. One filter alone is just that. The index adds three things, for blocks of 2,048 rows:

- Thresholds on one expression stand on a sorted *ladder*, so one search for a row decides them all.
- Cones, regions and ids have *keys* in one hash table: cubes of space, HEALPix cells or values. A key only proposes rows, and the check's own code decides. So the table can be append-only and shared by all views, and a stale key is harmless.
- A shared check is tested on each filter's own few rows until those add up to a block, and then once for everybody. That needs no statistics.

Whole checks and the expressions of ladders are shared. A part of two different expressions is worked out twice.

## What it gains

| rows in a batch | 200 | 5,000 | 100,000 |
| --- | --- | --- | --- |
| each filter alone, ns a row | | 20,000 to 24,000 | |
| the first index (925c4caa) | 4,000 to 4,300 | 2,900 | 1,700 to 2,100 |
| **now** | **1,300 to 2,100** | **1,000 to 1,700** | **800 to 1,050** |

So 100,000 rows a second take a tenth to a fifth of a core. Each idea was then taken out alone:

| without | ns a row, of 5,000 | of 200, where all ideas gave 1,300 to 1,350 |
| --- | --- | --- |
| keys for cones, regions and lists of ids | 61,000 | |
| ladders | 11,300 | |
| marks that say where in its cube a cone lies | 2,700 | |
| keeping a site's dusk and dawn for `hoursVisible` | 2,100 | 1,310 to 1,440 |
| a bit in each bucket for the hashes of its chain | 1,500 | 1,400 to 1,450 |
| testing few rows before a whole block | 1,800 | 1,260 to 1,390 |
| the cheapest check first | 1,500 | |

The last four are within or near the noise here, where only three sites are asked for. Three of them are meant for a filter that runs alone, or has a costly term of its own. That was not timed.

The wrong guess was that the loop over 5,000 filters would be the cost. Over half of the first index's time was waiting for memory, in the table's chains and in the trees of watchlists whose cones of 3 arcsec only shared a cube of 50 with the row.
A flat array of each filter's required checks, which spared touching idle filters, gained 4 to 9% at 200 rows and nothing that could be measured at 5,000, and had to be made for every view.
"Give up on a filter whose searches find little" (4658b5f4) removed it, and a subscriber's return with a new view went from 160 µs to 77.

One filter alone first became a quarter slower in `FilterBenchmark`, since picking out half of the rows costs more than comparing them all. A cheap check now tests all rows unless few are left,
and 280 conditions take 0.76 to 0.92 s, where they took 0.68 to 0.82.

## Keeping one filter from delaying the rest

All streams wait for one sift, so it takes only bounded work. The rest runs alone, in its client's fair share.

- Costly conditions stay out, and so do lists with over 512 cones in one cube, or too long for keys. `matches=true` alone no longer makes a list costly.
- All distinct expressions together may cost 8,192 operations a row. Past that, a filter that brings a new one stays out, and one that only adds a threshold or a key is still let in.
- A sift gives up on a filter that passes more rows than the caller allows, or whose own cones or regions are searched for four times as many.

The price is memory: a watchlist's row is charged about 130 bytes, where it took 80.

## Functions

`least` and `greatest` pass over nulls, as in PostgreSQL and DuckDB. SQLite and MySQL give null, but then `greatest(rise30, rise180) > x` would lose every object that lacks one of them.

`FilterIndexTest` holds every view against a row-by-row evaluation, after later changes and during them.
