# votable-writes-raw-log-line

**Found by** an independent test of uploads. Each VOTable in Latin-1 put a line that is not JSON into the node's log.

**Cause.** The JDK's XML parser prints a fault of the encoding to standard error before it throws.

**Fix.** It is given characters. We decode the bytes in the declared encoding, and the refusal names that encoding.

**Test.** `HostileTablesTest.aVoTableInTheWrongEncodingIsRefusedInSilence`.
