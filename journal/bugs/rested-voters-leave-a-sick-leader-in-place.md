# rested-voters-leave-a-sick-leader-in-place

**Found by** an independent test of the hand-overs. After five minutes in which all voters failed alike, a leader that nobody could call kept the lead for the 82 s that were watched.

**Cause.** A voter that has given up the lead rests, for up to 16 minutes, so that the lead does not go round. A rest barred it as the heir for any later fault.

**Fix.** A leader that finds no heir asks those that rest too, if it is failing at a `LEAD` duty that it has not given way over since that duty last worked. A success ends a rest once its first minute is over.

**What lost.** A rest that bars only a hand-over for the same job. Two voters that fail at different jobs would then pass the lead to and fro without end. It would also leave the bug when the same job fails again, on one node.

**Cost.** One more hand-over for each new fault, perhaps to a voter that is still sick. A leader that fails only at its disk or at Kafka still waits for a rest to end: alerts are published meanwhile, and a voter that rests might stop them.

**Tests.** In `GivingWayTest`: `aLeaderThatIsCutOffOneWayHandsOverAfterASpellInWhichAllFailedAlike`, `soDoesOneThatAloneFailsAgainAtTheJobOfThatSpell` and `theLeadSettlesWhenEachFailsAtAnotherJob`.
