# killed-watcher-leaves-a-copy

**Open. Found by** a fault run that killed watchers, after which the temporary folder held seven `skytile-*.sealed` files.

**Cause** (read). `FileReading` parses a private copy of each sealed file, so that the bytes that it parses are those that it hashed. It deletes the copy afterwards, which a kill prevents. Each kill leaves at most the files that were being read.

**A lead.** The readers of tables take a path. If they took a channel, the copy could lose its name as it is opened, as `SpillFiles` does. There is no test yet.
