# Arrow streams with matches of wide catalogues ended a node

`null-rows-in-arrow-stop-node`. **Fixed. Found by** [the list of what subscribers hold](../subscribers-memory.md), and then shown on a real node.

**How it showed.** Six Arrow streams with `matches=true` named 30 catalogues of 128 columns, and passed 20,000 alerts that were near no row. A node of 512 MiB ended within 2 s. The same in Avro and in JSON was served.

**The cause.** A block ended at 512 KiB of Avro, in which a catalogue without a match is one byte. In Arrow every cell of that row takes its eight bytes, so each batch took about 100 MB of heap. A row of nulls in JSON grows in a like way.

**The fix.** A block of Arrow or JSON also ends once its catalogues' cells could take 2 MiB. Stripes had such a bound already, and cut their blocks as before.

**What it costs.** With over about 60 named columns in all, an Arrow stream has smaller batches than in 5.0.0. Its rows are the same.

**Test.** `LiveHeapEndToEndTest.batchesOfArrowWhoseRowsOfCatalogsAreNull`.
