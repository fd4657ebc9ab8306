# A stock Kafka consumer waits past the minute for one frozen node

**Open, and not yet worked on.** Nothing is skipped.

**Found by** the checks of release 5.0. With stock settings, consumers waited 61 to 86 s when one node was frozen or cut off, and for ever when only their own route to a node failed. Only the manual was changed: it gives shorter timeouts, which is no fix.

**Next.** Time the same clients on stock Kafka under the same fault, to learn what their own timeouts allow. No test shows it yet.
