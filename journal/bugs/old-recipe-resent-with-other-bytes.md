# old-recipe-resent-with-other-bytes

**Found by** reading the manual's caveats, and then shown. After restoring a backup of release 1, an exposure that release 1 had also published was sent again, and all its alerts had other bytes.

**No node can give the old bytes.** Take two surveys with the same backup: one was upgraded at once, the other after one more exposure. The backup and the resent rows are the same in both, and the right recipe differs. Release 1's rule for matching is gone besides.

**Fix.** It can refuse to give others. The restore leaves a note with the shards, and a node that has it answers 409 to the next exposure, with the procedure that keeps the bytes. `jump=true` says that the sender means it. A repeat is still a 200.

Refusing the restore itself was the other choice. That would have kept an old backup from being opened just to read it, and a flag given then would be long forgotten when a watcher sends by itself.

**Cost.** One more step after such a restore, also where release 1 never had a later exposure.

**After `go-on`.** At first that only printed a warning. It has no step in which to leave a note, so a node whose epoch counts a go-on looks up the exposure that an upload follows, until it meets one of this release's. `resend` sent everything with `jump`, and so passed over both refusals; it now needs `--jump` for this one. The cost is a needless refusal in a cluster that once had a go-on and is then upgraded from release 1. After release 2 only the first exposure is checked. `soItIsAfterAGoOn` is the test.

**Test.** `RecipeRestoreEndToEndTest`, which had pinned the old behaviour.
