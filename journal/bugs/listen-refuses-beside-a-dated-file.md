# `listen` refused to start beside last night's file

**Found by** an independent test of the clients, before 4.1.0's release. A nightly script moved `alerts.avro` to `alerts.avro.20270101`, and the next night's `listen --out alerts.avro` refused. 4.0.0 ran.

**Cause.** [The check for a run's later files](listen-out-ends-at-a-declaration-without-a-position.md) took any number for one of them.

**Fix.** It looks only for the names that a run can reach, one for each recipe and column.

**Cost.** Files that are rotated to `F.1` are still refused, which the changelog now says.

**Test.** `AlertFileTest`.
