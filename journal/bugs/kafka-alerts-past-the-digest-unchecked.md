# Two histories mixed in a topic after its last positions were lost

**Found by** reading the take-over, and then shown with two clusters on one set of brokers. The old cluster had halted, since its successor had published another exposure 2.
When `skytile-positions` was deleted, it went on from the position that it remembered, added its own exposure 3, and said `publishing`.

**Cause.** A position's digest was taken to cover all that the partitions hold. It does only while no later position has been lost. The tail then dropped the other history's alerts as if they were repeats.

**Fix.** If a partition's last alert lies past the digest, each partition's last alert must be this survey's own, as for a topic without a position.

**Test.** `ResumptionTest.alertsThatNoDigestCoversMustBeTheSurveysOwn`.
