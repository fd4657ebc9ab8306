# spare-slabs-stop-the-node

**Fixed. Found by** the collector's log, in [an overload of two minutes](overload-lowers-the-rate.md).

**How it showed.** Once both lanes were busy, the node had 78 full collections of 0.15 s, at the end nearly three a second, though its heap was half empty. Delivery fell from 2.0 GB/s to 0.7, beside idle cores.

**Cause.** Chunks, unsent blocks and rendered blocks together may use more than the share by which `SpareSlabs` judged. Past that share, each request for a size that had no spare dropped a spare of another size, which was soon wanted again.
Only the collector frees what is dropped. So the JVM reached its limit on memory outside the heap, where it calls `System.gc()`.

**Fix.** A sixteenth of the share may always be spare, and the size with the most to spare goes first. In the same run the node then stayed under 710 MiB of its 960, and sent 1.6 to 1.8 GB/s where it had sent 0.7.
Freeing the memory at once lost: the supported way is a handshake with every thread.

**Cost.** Up to 64 MiB more stay spare at the default, within the same limit.

**Test.** `SpareSlabsTest.aSteadyUseOfMoreThanTheShareMakesLittleNewMemory`.
