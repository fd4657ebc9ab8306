# A wide curve was read in pages without waiting for its turn

**Found by** an independent reading of the code. Its effect on other streams was not timed.

**How it showed.** 3,000 detections of one exposure on one object, with 128 declared columns, were listed at under 512 KiB, and were read in pages all the same. So any number of a pool's threads could be at such curves, where `LongCurves` allows four.

**Cause.** Two rules said what is long. The store counts the columns that it must read. Owners and screens went by the listing, which counts only those of histories, or none.

**Fix.** The store's rule alone decides. A reading without a turn refuses a curve that would come in pages, and its caller then waits for a turn, as it already did for a curve that was not measured. Priming passes over it.
Counting every column in listings lost: most columns are read only for the newest exposure, so ordinary histories would have queued as long ones.

**Cost.** Such a curve's pieces are looked up twice.

**Test.** `WideCurvesTest`. The case of `OwnerTest` that expects a refusal now asks for a reading without pages, where it had implied one by lengths of 0.
