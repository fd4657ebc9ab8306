# A restarted mirror was ready before it had heard of a withdrawal

**Found by** an independent test of backups and mirrors.

**How it showed.** For its first ready second, a mirror gave `withdrawn: null` for an exposure that was withdrawn 16 s before. A backup in that second would have lacked the order.

**Cause.** Readiness compared only exposures' ids, and the first news comes without the outlook.

**Fix.** The news dates its outlook, and a mirror is ready only with one of the last 15 s on its disk. "Any outlook since the start" lost, since it would pass a mirror of a mirror that has just restarted. [The design](../mirror-outlook.md) has the rest.

**Cost.** A mirror is ready up to a second later after its start.

**Tests.** `MirrorOrdersTest.afterAnAbsenceNeitherItNorAMirrorOfItIsReadyWithoutALaterWithdrawal`, and `MirrorOutlookTest.nobodyIsToldOfAnOrderThatAPowerCutWouldTake`.
