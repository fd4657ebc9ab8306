# watcher-sends-part-of-what-is-vouched-for

**Found by** a reading of the watcher. Each of these saved an exposure short.

- With no log, the watcher reads one chip alone to ask the cluster about an entry. The same form was tried for a lost exposure, and a log of release 3.0.0 vouches for a subfolder by its time, whichever files are read.
  So if the chips had markers and one could not be read, a single chip was saved as the exposure. That form now serves only to look an exposure up.
- A seal made with `find` may list a table in a hidden folder, such as `e7/.rsync-partial/1.csv`. It was hashed, taken for a further copy of a sealed file, and never read. It now holds the entry as an unfinished file.

**Tests.** `SealTest.aLogWithNoHashesNeverLetsOneChipGoForALostExposure` and `aSealedTableInAHiddenFolderHoldsItsEntry`.
