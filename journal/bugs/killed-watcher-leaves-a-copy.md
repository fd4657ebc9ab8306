# killed-watcher-leaves-a-copy

**Found by** a fault run that killed watchers, after which the temporary folder held seven `skytile-*.sealed` files.

**Cause.** `FileReading` parses a private copy of each sealed file, so that the bytes that it parses are those that it hashed. It deleted the copy afterwards, which a kill prevents. An unpacked gzip file was left in the same way.

**Fix.** Both go through `TableFile.readCopy`, whose file loses its name as it is opened. Only a kill between the two calls that make and open it leaves a file, which is empty.

**Test.** `TableFileTest`.
