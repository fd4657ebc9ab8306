# Two mirrors that also followed each other both went out of service

**Found by** an independent test of mirrors.

**How it showed.** After a reset of their connections both said that they had lost touch, beside a healthy cluster.

**Cause.** Each preferred the other, and asked only it for the cluster's last exposure. Each queued the other's question behind its own. A failed question never changed the choice.

**Fix.** The question follows [the rule for pages](copy-stays-with-trickling-upstream.md): after 1 s another current upstream is asked too, and the first to answer is kept.
Asking all of them every time lost: each question would cause one in the sibling, round and round.

**Cost.** At most one more question a second while none is answered.

**Test.** `HttpUpstreamTest.aQuestionThatASiblingHoldsIsAlsoAskedOfTheCluster`.
