# restore-without-replan-after-a-reboot

**Found by** following the runbook. With the old `cluster-id`, a restore said "Restored", and the cluster never started.

**Cause.** A machine remembered the old cluster only by the voter's mark, which by design does not outlive a boot.

**Fix.** A voter that starts leaves an empty file beside its pid, named for the cluster. It is written only once there is a log, so a node that was started before `cluster found` can still be founded.

**Not covered.** A machine that is new, or last ran an earlier release, has no such file. One that keeps its old folder is refused by [its log](restore-into-used-cluster.md).

**Test.** As for that bug.
