# go-on-passes-over-a-voter-hung-before-it-listens

**Open. Found by** an independent test of [the fix for a starting voter](go-on-passes-over-a-starting-voter.md). One node's first read of its log folder hung for a minute. `go-on` took it for dead, and gave up two exposures that only it held.

**Why there is no fix.** Listening earlier would only move the read that hangs. A node must read its settings, its key and its folder's label before it can answer anyone. Until then the others see just what they see of a dead machine, and going on without such a one is what the command is for.

**What changed.** The manual said "a node that runs", and now says what can be known.

**Test.** None. Any test of it would be that of `go-on` beside a stopped node, with the opposite verdict.
