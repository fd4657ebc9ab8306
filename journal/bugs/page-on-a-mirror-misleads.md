# page-on-a-mirror-misleads

**Found by** using the page through a mirror's outage.

| fault | cause | fix |
| --- | --- | --- |
| Loaded while the mirror was out of touch, it showed no night, feed or outbursts | No view was refreshed under a status with an error, which is right only for a node | A mirror that holds anything is read |
| "Promise kept", though the mirror had been 80 s late | A mirror has only the cluster's waits | The verdict says whose it is. The mirror's status lists its `lapses`, and a night with one has no verdict |
| "Promise kept" for a moment as an outage ended | The list from before the outage counted as current for 5 s more | It counts again only once it has been read under a sound status |

A mirror cannot time an exposure, since it does not know when the cluster acknowledged it. It does know when it last lacked nothing, and that bounds the
delay of all that comes next. So a lapse says "may have". Remembering the outage in the page was simpler, but a page that was opened afterwards would
have known nothing. Lapses are not stored, and what a mirror takes before it first catches up has none. The verdict therefore never speaks for the mirror.

The same review found lesser faults in every page:

- A paused ranking or feed replaced its note, which had said that the search was unfinished. The pause is now added to the note.
- A node that was not ready for any reason read "catching up". Its row now gives the reason.
- Only the search of an exposure checked a filter, so an empty night accepted any. It is now tried on an empty stream.
- Each row of a table was a stop for Tab. The arrows now change the row.
- All views had one title.
- `R.A. = 12h21m34s.21, Decl. = +55°34'28".1` was reported as refused, but is read. Telegrams also write `55o34'` and `(equinox 2000.0)`, and those were refused.

**Tests.** `WebPageClaimsTest` has one for each, in Chromium, and `WebPageTest` has the positions. `FreshnessTest` has the lapses.
