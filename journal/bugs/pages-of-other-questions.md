# pages-of-other-questions

**Found by** an independent reading of the routes, and then shown on real nodes.

| route | what went wrong | fix |
| --- | --- | --- |
| `POST /v1/objects` | `next` was sealed with the parameters alone. With another watchlist or region, or none, a later page was a 200 of other objects | The seal also has a hash of the cones and cells. It is of what was read, and not of the file, since a client may write its table anew for each page |
| `/v1/scs` | Each inner page of 10,000 was as of the newest exposure. A cone that was read during the night had parts of exposures | The exposure is fixed first |
| `/v1/coverage` | `next` was an exposure's id. Pages were as of different exposures, and across a loss of different histories | It is the same sealed text as that of objects |

**What it costs.** The `next` of `/v1/coverage` is now a string. During a rolling upgrade, a `next` of coverage, a watchlist or a region is refused by the other release, and the client must start again.

`/v1/exposures` keeps an id as its `next`. It lists the saved exposures from an id on, undecided ones included, and names no exposure that it is as of.

**Tests.** `FixedAnswersEndToEndTest` has one for each route.
