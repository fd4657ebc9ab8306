# An old lag lets a filter wait past the minute

**Fixed. Found by** an independent test of [the fix for overload](overload-lowers-the-rate.md). No release had it.

**How it showed.** A filter and a stranger's whole stream were once 100 s late, and caught up. In the next backlog the filter waited 80 s with the whole stream, against 30 s on 4.0.0.

**Cause.** A wait is free while the filter is recovering, which meant that its lag was below its worst. That mark fell by only a second in ten, so the new lag could grow up to the old one for nothing.

**Fix.** The mark is never more than 10 s above the lag, so it follows a recovery down. A filter can thus lose those 10 s beside the 10 that `Pacing` allows. With 5 s, a busy node in `CatchingUpTest` no longer caught up.
To clear the mark only once the stream is on time would have left the same fault after a partial recovery. The tester's filter also [takes too little to wait at all](filter-waits-for-a-strangers-whole-stream.md) now.

**Test.** `RecoverySlackTest`.
