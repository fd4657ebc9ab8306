# The cluster's handover led a mirror's consumer past alerts

`handover-skips-a-mirrors-consumer`. **Found by** an independent test of the operator's tools.

**How it showed.** A mirror was upgraded first, and its consumer had read exposures 1 to 3. The cluster was upgraded with `kafka-handover=7`. The consumer never got the 337 alerts of 4 to 6.

**Cause.** The mirror replaced its `alerts` by the cluster's new one, which begins at the handover, and every lower offset leads there.

**Fix.** A mirror notes on disk that somebody has read the survey's first `alerts`. If the survey's then begins anew at a later exposure, the mirror keeps the first as its own, and its later ranges lie apart. A folder of 5.0.0 counts as read if it has that topic's counts. To serve nothing until the cluster is upgraded lost, since it would stop readers that 5.0.0 serves.

**Cost.** Such a mirror's offsets differ from the nodes' for good, so a consumer that moves between them starts again.

**Test.** `MirrorTopicsTest.theSurveysHandOverLeadsNoReaderOfTheMirrorPastAnAlert`.
