# A stream resumed on a replaced catalogue with no word

`stream-resumes-on-a-replaced-catalog`. **Found by** a comparison of the manual with the promise that a catalogue never changes.

**How it showed.** A catalogue was removed, and another table was added under its name. A subscriber's stream went on, and now passed other alerts.

**Cause.** A position named the survey's history, and a filter names a catalogue only by its name.

**Fix.** The digests of a stream that reads catalogues end with a hash of their names and one of their tables (`CatalogPin`). Equal names with other tables are a 409. Other names are another filter, and are served. Clients hand a digest back unread, so those of 5.0.0 are told too.

A node of 5.0.0 refuses such a digest, so it is given only once the cluster has the feature level. A mirror hears that level in the feed's news.

| option that lost | why |
| --- | --- |
| A header that clients compare | Only new clients would look, and each position file would need a field |
| Refuse a position from before the replacement | A replay that began after it could never resume |

**What stays.** A reader without a digest is not told, nor one whose digest is from before the upgrade. Nor is one that changes which catalogues its filter names.

**Test.** `CatalogsEndToEndTest.aPositionOutlivesItsCatalogsRemovalOnlyIfTheSameTableComesBack`.
