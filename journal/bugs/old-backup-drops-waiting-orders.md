# A backup by release 3 dropped the orders that awaited an exposure

**Found by** an independent test of backups.

**How it showed.** After an upgrade, a withdrawal and a declaration, and before the next exposure, 3.1.0's `backup` exited with 0. The restored cluster had neither order.

**Cause.** An old reader was refused only once a row had premises. It skipped the outlook in the backup's head as an unknown field. The record of a loss went the same way.

**Fix.** A head that has a waiting order or a loss is sent in format 5, which release 3 refuses and 4.0 reads. A parameter such as `premises=true` would give a better message, but 4.0 sends none with that request, and would be refused too. A mirror of release 3 skipped the same orders in the news and stayed ready, so such news is in format 5 as well.

**Cost.** After any restore or `go-on`, release 3 cannot back the cluster up. It could not after the next exposure anyway.

**Test.** Since 5.0.0 every answer is in a format that release 3 refuses, as `CurvePagesTest` shows.
