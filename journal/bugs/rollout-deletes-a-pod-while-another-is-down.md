# A rollout deleted a pod while another was down

`rollout-deletes-a-pod-while-another-is-down`. **Found** by reading, and then shown with the API server and controllers of Kubernetes 1.34, and pods whose state we set by hand.

**How it showed.** With pod 0 of three not ready, applying a new image replaced pod 2 at once. That leaves one voter, and a new pod needs the others to vouch for it.

**Cause.** The set starts its pods in parallel, since none is ready before a majority runs. Under that policy a rolling update waits only for the pods that it has already replaced, and it ignores the disruption budget.

**Fix.** The set has `updateStrategy: OnDelete`, and the manual replaces pods by evicting them. In the same trial, applying replaced nothing, and each eviction was refused until all other pods were ready.
Ordered starts lost, since the first pod would never be ready. `maxUnavailable` lost, since that release has it only behind a feature gate.

**Cost.** An upgrade takes one more command. A plan of 5.0.0 is the operator's own file, and needs that line added.

**Test.** `PodsEndToEndTest` checks only that the plan has that strategy.
