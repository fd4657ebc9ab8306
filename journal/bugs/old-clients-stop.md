# old-clients-stop

**Found by** an independent reading of the changelog, which only warned of it. An `ingest` or watcher of release 3 reads the telescope's files, keeps the seven usual columns, and sends those.
Once a column was declared, the cluster saved such an exposure with nulls, for good, and acknowledged it.

**Cause.** An absent column is null, so a node cannot tell from the rows that values were dropped on the way.

| option | verdict |
| --- | --- |
| Demand `columns=` of every upload once a column exists | It breaks every `curl`, and the rule that an absent column is null |
| Go by `User-Agent` | The old releases send Java's default, as may a user's own program |
| Go by the table's header, whose schema and sync marker are ours and have never changed | A file of `simulate` that is sent with `curl` has the same |
| Both, and no `columns=` | **Chosen.** Release 4.0's senders always give `columns=`, and our client now has a name |

**Fix.** Such an upload is read under no columns. If the ledger answers that others count, and the exposure is new, it is a 409 that says to upgrade. What is saved already is still a 200.

Old mirrors and `listen --json` stop at recipe 3 with a message, and lose nothing. That stays.

**Test.** `EarlierSenderEndToEndTest`. The real `ingest` of releases 1, 2 and 3.1 was refused too, and that of 4.0 was not.
