# A raise of `replicas` locked out a node that was away

**Found by** a reading of the code.

**Cause.** A raise does not wait for a member that has been silent for 30 s, or one dead node would keep a grown cluster at one copy. But a node stopped at its start if its settings said less than the map. So the absent node could not come back, under the very settings that it had always run with.

**Fix.** The map's number is in force, and a node with a lower one runs and takes its share. `status` names it and the value to set. The stop protected nothing: no setting can lower the map's number.

**Test.** `ResizingTest.aNodeThatMissedARaiseOfTheReplicasTakesItsShareAndIsNamed`.
