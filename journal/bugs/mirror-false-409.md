# A mirror refused a sound position after a restore from before an earlier loss

**Found by** an independent reading of the code, and then shown on 4.0.0.

**How it showed.** A cluster was restored, saved a new exposure, and was restored again from the same backup. The exposure came back with its receipt. A resume within it was then a 200 on the cluster and a 409 on the mirror, for good.

**Cause.** A row names losses by their count. The second restore forgot the first, and took its place in the list. The mirror merged the two, so its old row was held against a loss that came after it.

**Fix.** The merged loss keeps the forgotten one, with the last row that means it. That travels with the outlook, to other mirrors, backups and promotions. A row counts as earlier only once the mirror has an outlook that was read after it took the row. The outlook's own last exposure would not do, since a mirror's rows can overtake its news.

That overtaking also allowed the opposite: a replacement held against the forgotten loss, and passed. A mirror that is back in touch now answers such a resume only once it has a new outlook.

Rewriting the rows' counts lost, since pages never change, and are mended from upstreams.

**Cost.** After any loss, a mirror writes its outlook once an exposure, at most about once a second. A row that it took in the last seconds before the cluster died can still get the 409, which a digest avoids.

**Test.** `MirrorOutlookTest.aRowIsHeldAgainstTheLossThatItWasSavedAfterThoughTheClusterHasForgottenThat`.
