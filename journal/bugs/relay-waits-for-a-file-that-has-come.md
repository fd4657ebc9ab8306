# A voter waited for a file that it already had

**Found by** a reading of the code. We showed it in the simulation, and not on real nodes.

**How it showed.** The first voter of a far zone was asked to pass a file on, and answered after its whole limit of 10 s that the file had not come. An upload that needs the second voter would wait as long.

**Cause.** A file that could not be read was taken for one that had yet to arrive. But later files can push it out of the cache while a slow disk still writes it.

**Fix.** A write under way gives its bytes. A file that is on the disk is read, and if that fails the sender hears so, and sends its own copy.

**Cost.** None: the write held those bytes anyway.

**Test.** `ThreeSitesTest.aFileThatIsStillBeingWrittenIsPassedOnAtOnce`.
