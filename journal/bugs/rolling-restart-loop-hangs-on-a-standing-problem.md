# rolling-restart-loop-hangs-on-a-standing-problem

**Found by** an independent test that followed the runbook after an upgrade.

**How it showed.** `status` said to set `replicas=3` and restart the nodes in turn. The runbook's loop first waited for `status` to exit 0, so it never made the restart that would end the problem.

**Cause.** Earlier fixes made `status` exit 3 for advice as well as for faults. The loop was written when it meant only faults.

**Fix.** The loop waits for `/readyz` of every node, which is what `cluster restart` does. Exit status 0 for advice lost: a cluster with one copy of each shard would look healthy to a monitor again.

**Cost.** A copy of the old loop still waits on such a cluster. The changelog has the step.

**Test.** `RollingRestartEndToEndTest` runs the loop from the page itself.
