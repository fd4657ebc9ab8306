# sealed-link-holds-the-queue

**Found by** a reading of the watcher. A sealed file or subfolder that was a link out of the watched folder held the queue until someone copied it in, though release 3.1.0, plain `ingest` and `--markers` all read such links.
The check protected nothing, since only bytes with the sealed hash are parsed. It is gone. A seal's own paths must still lead down from its folder.

**Tests.** `SealTest.aLinkOutOfTheFolderGoesOnceItLeadsToTheSealedBytes` and `aLinkToOtherBytesWaits`.
