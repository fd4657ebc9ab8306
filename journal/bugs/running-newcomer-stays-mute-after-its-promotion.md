# running-newcomer-stays-mute-after-its-promotion

**Found by** an independent test of a first fix, which covered only a newcomer that restarts. The cause and the fix are those of [newcomer-stays-mute](newcomer-stays-mute.md): Ratis now leaves `STARTING` as it starts, so no running node is in that state.
`VoterChangeTest.aNewcomerThatMissedItsPromotionVotes` has a case without a restart.
