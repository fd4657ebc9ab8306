# release-3.0.0-opens-a-later-folder

**Open.** **Found by** an independent test of the upgrade. 3.0.0 starts on a folder of 3.1.0, since both are format 3. In a cluster that began as one node, a node that went back and then forward again reported two histories.

**Cause.** By reading, 3.0.0 writes the file `voter` anew without the breaks.

**Not yet tried.** The spare file `descent` survives that, and could be joined with what `voter` says. There is no test yet.
