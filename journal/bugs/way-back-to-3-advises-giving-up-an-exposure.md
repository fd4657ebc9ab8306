# After going back to release 3, the watcher advised giving up an exposure

**Found by** an independent test of [the same fix for 4.0](way-back-to-4.0-holds-the-watcher.md). The watcher rightly held a lost exposure whose receipt release 3 could not check, but advised `.skip`.

**Cause.** The client words that 400 itself, and the watcher took it for a fault of the entry. The manual had no step for release 3.

**Fix.** The watcher says that the exposure is sound. The manual says that release 3 gives it other alerts, and how to accept that.

**Test.** `SenderTest.norIsOneThatRelease3CannotCheck`.
