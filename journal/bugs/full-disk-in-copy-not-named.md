# On a full disk a copy did not say why it waited

**Found by** an independent test of mirrors.

**How it showed.** `/readyz` said "catching up" for ever, and ten pages a second were fetched and thrown away.

**Cause.** Readiness knew only the mirror's own writes, and a copy took a refused write for any failure.

**Fix.** The tiles report a copy or a flush that the disk refused, and `/readyz` names it. Once the disk has refused copies for 15 s, each rests for 15 s between tries.

**Cost.** A copy goes on up to 15 s after there is room, on nodes too.

**Test.** `MirrorSimulationTest.aCopyOntoAFullDiskNamesItAndRests`.
