# Each process ordered the keys of some JSON answers in its own way

**Found by** the script of [mirror-without-outlook-drops-columns](mirror-without-outlook-drops-columns.md), which compares a mirror's answers byte for byte across a restart.

**How it showed.** `/v1/columns` began with `columns` before the restart, and with `units` after it. The values were the same, and no alert is written this way.

**Cause.** Release 5 gave that answer a second key, in a `Map.of`, whose order depends on a number that each JVM draws. About ten other answers were built so.

**Fix.** The one mapper that writes answers sorts every map's keys. A record for each answer lost, because the next `Map.of` would bring the fault back. Stored declarations use that mapper too, but their maps were sorted already, so their bytes stay.

**Test.** `JsonTest`.
