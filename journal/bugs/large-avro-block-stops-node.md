# large-avro-block-stops-node

**Found by** an independent test of uploads. A valid exposure in one uncompressed block of 245 MiB ended a node of 512 MiB.

**Cause.** The body waited in a file, and then each block was copied to the heap.

**Fix.** A block of over 256 KiB is decoded where it lies, so that upload is saved. Compressed blocks are read from there too, and their output is no longer copied once more at the end. Snappy needs a copy, which is paid for first. The number of xz decoders, at 70 MiB each, now follows the heap.

**Test.** `HostileTablesTest.aLargeAvroBlockIsNotCopied`.
