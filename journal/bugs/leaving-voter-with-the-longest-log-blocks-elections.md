# leaving-voter-with-the-longest-log-blocks-elections

**Found by** an independent test that killed the leader within a change of the voters. Of four voters one is leaving, and it alone has received the entry that begins the change. The three that run never had a leader.
Nor did they if the leader was removing itself, alone held the entry that ends the change, and restarted while another voter died.

**Cause.** The two that stay need the leaver's vote, and it refuses their shorter logs. In Raft it would stand and win. Ratis lets nobody stand who is not among the newest voters of its own log.

**Fix.** The leaver never gets the longest log. A follower that is not among the newest voters is sent only what a majority of them holds, so any majority of them has a log as long. A leader that is to leave hands over, and the next one
makes the change, as it does for any that a deposed leader began. Both only delay a step, so neither can make the log unsafe.

**What failed.** Ratis logs a change just before it takes on the new voters, so the replicator also looks at the entry itself. Our first version held back every entry that does not name the follower. We saw on reading it again that a needed voter could then never be refilled
from before it joined. It now holds back only the newest such entry.

**What lost.** Letting the leaver vote as if its log ended before the change. The majorities do overlap without it, but that would put a false log into a vote, and the guard's bounds would need a new proof.

**Cost.** A newcomer that is catching up, and a leaver, get each entry a round trip later. Removing the leader takes one hand-over, in place of an election after its exit. A hand-over to a voter that has only just been added can time out after 2 s, and is then tried again. We saw that when we tried to make `RatisLogTest.votersComeAndGoAndThoseLeftOutAreIdle` want it to succeed at once. So that test still allows a leaving leader retries, and an independent reader judged it looser there than it was.
`setVoters` fails on a leader that is to leave, so `RatisLogTest.votersComeAndGoAndThoseLeftOutAreIdle` now asks the next leader, as the product does.

**Tests.** `VoterChangeTest.aVoterThatIsLeavingNeverHasTheLongestLog` and `aLeaderThatIsLeavingNeverHasTheLongestLog` failed before. `aVoterThatTheMajorityNeedsIsSentWhatCameBeforeItJoined` covers the refill.
