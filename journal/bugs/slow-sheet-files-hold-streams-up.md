# Slow sheet files hold streams up, and outlast a stop

**Fixed. Found by** an independent test of delivery, as two leads from reading the code. No release had these files.

**Slow reads.** The owners were asked only once a read had taken 10 s. A disk that took 9 s for each sheet would have kept a node's laggards behind for good, beside sound replicas.

A shorter limit is wrong. On busy cores, or with the owners on the same disk, a late file is still far cheaper than a walk, and walking would deepen the overload.
So `FileRace` asks the owners as well after 0.25 s, for one sheet at a time. If they win, the files rest until 10 s after that read has ended.
The cost is one sheet's walk at a time, for as long as reads are late and still win.

**Files after `cluster down`.** Up to 4 GiB stayed until the next start, and went into any copy of the folder. A node or mirror that is told to stop now deletes them, and waits at most 2 s for that.

**Test.** `SheetFilesTest`. Its case of a stuck disk now allows 1 s, where it allowed 11, and expects the files to serve again only after their rest.

Those files have since gone, with their test. [The head log](../delivery-at-any-lateness.md) serves each page before it is written, which `HeadLogTest` checks with a stuck disk. It is read on the owner, so a slow read is hedged like any other.
