# A wide, long alert in Arrow unpacked every column for each

**Found by** an independent test, with 127 `double:history` columns on a node of 512 MiB. A history of some 600 such entries already counts as long.

**How it showed.** One alert with 7,800 entries took 21.6 core-seconds as Arrow, and 2.4 as Avro.

**Cause.** Arrow reads a long history once for each buffer, which is twice for a column with nulls. Each reading turned all columns into rows.

**Fix.** A page for one column unpacks that column alone. The same alert now takes 5.4 to 6.6 core-seconds, with the same bytes. The machine was busy, and each figure is one run.

**What remains.** Each reading still fetches all columns' packed bytes, since one checksum covers them, so that part grows with the square of the columns. Making several buffers from one cached page would cut it for histories that fit the cache, and was not built.

**Test.** `ExtrasCostTest.aPageOfOneColumnUnpacksNoOther`.
