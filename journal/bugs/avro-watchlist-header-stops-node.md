# avro-watchlist-header-stops-node

**Found by** independent tests of streams and of uploads. One gzipped Avro watchlist of 27 kB, sent with no token, ran a node out of heap.

**Cause.** Only the header's length was bounded. Avro's schema parser joins the namespace to every name and alias in it, so a long namespace around many small types takes their product. Up to 17 parsed schemas were also kept for ever, in no budget.

**Fix.** `AvroSchema` reads from the JSON just what decoding needs. A namespace is a map that its types point to, and aliases and defaults are never looked at. Each JSON token is paid from the request's budget before the tree is built, and so is each entry of the header. A schema is remembered for one request, so that 189 chips pay for it once.

**What lost.** A limit on the length of names still lets a quarter of a million aliases multiply it. Pruning the JSON before Avro's parser sees it leaves us guessing at that parser's other costs, in each of its versions. The records were already decoded by our own code, so only their description was left to do.

**Cost.** One parse for each upload, where there was one for each process. A header of 1 MiB that is all tiny tokens is now a 413.

**Tests.** `HostileTablesTest` holds the bytes allocated against the file's length for four shapes of schema. It counts allocation, since a busy machine does not change that as it does a time. `AvroTest` still reads every type and damages files at random.
