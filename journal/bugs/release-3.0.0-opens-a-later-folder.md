# release-3.0.0-opens-a-later-folder

**Found by** an independent test of the upgrade. 3.0.0 started on a folder of 3.1.0, since both were format 3. In a cluster that began as one node, a node that went back and then forward again reported two histories.

**Cause.** 3.1.0 added fields that 3.0.0 skips, and we took that for compatibility. But 3.0.0 also writes those files anew, without the fields: `voter` loses its breaks.

**Fix.** The labels of a node's and a mirror's folder say format 4, so 3.0.0 refuses them by name, as the manual always promised. No file is rewritten.

**The option that lost.** Joining the spare file `descent` with what `voter` says would have mended this one field, and left each other addition to be thought through in both directions.

**Cost.** A node that a rolling upgrade has reached can go back only with an empty folder, which its peers refill.

**Tests.** `DataFolderTest.aFolderOfAnEarlierFormatOpensAndIsClosedToItsOldRelease`, `MirrorAloneEndToEndTest.itsFolderKeepsItsIdAndIsClosedToTheEarlierRelease` and `FormatFourTest`.
