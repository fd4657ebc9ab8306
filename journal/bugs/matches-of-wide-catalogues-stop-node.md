# Idle streams with matches of wide catalogues ran a node out of heap

`matches-of-wide-catalogues-stop-node`. **Fixed. Found by** an independent test of the limits.

**How it showed.** 851 idle streams with `matches=true`, which each named three catalogues of 128 columns, ended a node of 512 MiB.

**The cause.** Each stream built and kept an Avro schema of its catalogues' rows, of 80 kB a catalogue, which no limit counted. Three more things were of that kind: its unsent header, its own copy of each catalogue's label, also without matches, and up to 256 Arrow formats with 251 marks each, whatever their width.

**The fix.** Equal schemas, headers, labels and Arrow formats are one object, for as long as any stream holds it (`WeakValues`). A stream's filter is charged 1.25 KiB for each column before any of them is made. Streams with the same catalogues and format pay for one copy, as those with the same watchlist do.

**What it costs.** Streams that all name different sets of wide catalogues can now fill the limit on filters, and are then evicted or refused. At the default memory that takes about 750 different sets of three catalogues of 128 columns.

**Test.** `LiveHeapEndToEndTest.streamsThatNameWideCatalogs`.
