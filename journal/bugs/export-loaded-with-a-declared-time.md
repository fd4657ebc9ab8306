# A load of an export took a declared column for the exposure's time

**Found by** an independent reading of the names that may be declared, and then shown on 4.0.0.

**How it showed.** A survey had declared `mjdMid`. `load files` of its export read that column as the time, and failed on its values. Values that are dates would have passed, and given other alerts. `detector`, `psfFlux`, `decl`, `visit`, `filter` and `ra1` did no harm, in `ingest`, the watcher or a load.

**Cause.** In a file, a name that says "middle" goes before a plain `mjd`, which is often the start.

**Fix.** A table with an export's own columns is read by its `mjd`. Refusing such names lost, since surveys may have declared them. Never reading a field from a declared column lost too: a declaration would then change the times of a telescope's files. So `ingest` still reads a pipeline's `mjdMid` as the time, as documented. The fix costs nothing.

**Test.** `ColumnNamesTest`, with every alias of every field.
