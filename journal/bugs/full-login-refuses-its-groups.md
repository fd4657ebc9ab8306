# A full login locked out the groups that it had

**Found by** an independent reading of the limits, as `full-login-refuses-its-groups`.

**How it showed.** At its limit of bytes, a login's commits failed though they added none, and its members could not join. A stranger could do that to all anonymous groups, also by using up their shared pace.

**Cause.** `GroupAdmission` looked at the login's total, and not at what the request would add.

**Fix.** A commit is judged by its exact growth. Each stored group keeps room for its members, and a small pace of its own. An anonymous one may also add 2 KiB of offsets.

**Cost.** A login's store can pass its limit, to about twice that and 4 KiB for each group. A stranger who fills the anonymous limits still keeps new anonymous groups out, with an error.

**Test.** `GroupAdmissionTest`, in `aLoginAtItsCapGoesOnInItsGroupsAndTakesNothingFromOthers` and `aStrangerWhoUsesUpAllRoomAndPaceLocksOutNoGroupThatExists`.
