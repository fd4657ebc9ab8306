# A node of the old cluster joined the restored one

An independent test of recovery found it. A machine that was off during a restore came back with its old settings and
folder. It was given shards and later a vote, but the log never admitted it, so one more death stopped the cluster. Only
the log's port compared cluster ids, and a restored cluster keeps its certificates.

The fix and the test are those of [one-node-answers-as-two-voters](one-node-answers-as-two-voters.md).
