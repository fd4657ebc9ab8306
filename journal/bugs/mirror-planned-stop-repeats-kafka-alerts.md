# A mirror's planned stop repeated alerts on its embedded brokers

**Found by** an independent test that stopped a mirror again and again in a backlog.

**How it showed.** About four stops in ten took over 3 s, and repeated thousands of alerts.

**Cause.** Java runs shutdown hooks at the same time. One waited for the publisher's last checkpoint, while another stopped the brokers that it needed.

**Fix.** The brokers' hook first waits for the publisher.

**Test.** `HandOverEndToEndTest.aMirrorMakesItsLastCheckpointBeforeItStopsItsOwnBrokers`.
It is a weak test: the fault is a race, and it passed in its one run with the fix taken out. The case that first showed the bug repeats nothing now.
