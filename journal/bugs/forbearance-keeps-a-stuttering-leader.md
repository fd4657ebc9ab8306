# After false alarms, sound voters kept a leader that hardly ran

**Found by** an independent test of [the fix for starved elections](starved-elections-go-round.md), which caused it. No release had it.

**How it showed.** Five or six leaders were each paused for 3.5 s. Then the leader alone was stopped for 1.5 s and ran for 40 ms, in turn. Uploads were 60 to 92 s late in four runs of seven, where 4.0.0 was at most 4 s late.

**Cause.** A voter bore with any silence under 4 s, however many there were, and each renewed its forbearance. Every other way out is judged by the sick leader.

**Fix.** A voter adds up the leader's pauses, and takes off the time in which it was heard. Once the pauses are 10 s ahead, it bears with that leader no more. One that works for half of the time still keeps the lead.

**The first fix did nothing on real nodes,** as the rerun of the script showed. It cleared the sum whenever Ratis named a leader, and Ratis names the same one again after each pause. Our test had not done so. Only a new term clears it now.
One silence counts for 4 s at most, or a new leader would be charged with the whole time before its election.

| option | why not |
| --- | --- |
| Forbear only if the voter has been held up itself | A follower does little, and may run on time on cores that starve a leader. Not tried |
| Stop renewing | The stutterer would keep the lead for two minutes |

In an independent rerun on a busy machine, the stutterer was replaced, and the worst upload was 17 and 26 s late.
Beside 24 busy loops on two cores, four runs had 0, 0, 4 and 7 elections, and two before this fix had none. Saves kept pace in all.

**Cost.** Where every leader is silent for over half of the time, there is an election after each such 10 s.

**Test.** `ForbearanceTest.aLeaderThatIsSilentForMostOfTheTimeIsNotBorneWith`, with seeded pauses, fails without the fix.
