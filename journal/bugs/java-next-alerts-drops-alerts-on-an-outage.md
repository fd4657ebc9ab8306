# java-next-alerts-drops-alerts-on-an-outage

**Found by** an independent test of clients. When `nextAlerts` threw, the alerts that it had gathered were gone.

**Cause.** The position had passed them, and the list was dropped with the exception.

**Fix.** It returns them, and the next call throws. An interrupt is kept in the same way.

**Test.** `ClientTest`. One older test there expected the loss, and now expects the alert and then the refusal.
