# lent-vote-hides-a-higher-term

**Found by** an independent test of [the lent vote](voter-that-missed-a-change-never-votes.md). The lagging voter was killed between storing that vote and answering. After its restart there was no leader.

**Cause.** A vote that could not be lent was refused with an error, which carries no term. The newcomer asked for the same term for ever.

**Fix.** Such a request goes to Ratis unchanged, which refuses it with its term.

**Test.** The third case of `VoterChangeTest.aVoterThatMissedAReplacementElectsTheNewcomer`.
