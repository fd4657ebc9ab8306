# A test saw no alerts for a minute after its majority was back

**Found by** [test runs on a starved machine](tests-failed-on-a-starved-machine.md). `RejoinEndToEndTest` failed with "time left to wait for new alerts".

**The hunt.** We ran the two cases that take the majority away on two hardware threads, beside ten busy loops, with thread dumps and folders kept. Each failed in its first run, with those words.

| case | no majority for | the log had a leader again after | the last exposure was uploaded |
| --- | --- | --- | --- |
| one voter dies and another forgets | 75 s | 6 s, and the backlog was decided 3 s later | before the outage |
| one is dead, one has rebooted, and the operator goes on | 80 s | about 5 s | before the outage |

**Cause.** The test was wrong. Its telescope gave each exposure a minute, which included the outage that the test itself holds while it starts processes. A start took 20 to 30 s there.
So the telescope gave up, on a thread whose failure nobody looked at, and the test then waited a minute for alerts of exposures that nobody sent.
We had guessed at a livelock of timeouts. The logs of the first failures were not kept, so we infer from the same words that they had this cause.

**Fix.** The telescope's minute counts from when the test gives the majority back, and a telescope or subscriber that has ended fails the test at once, with its own error.
The cluster's limits are unchanged: a minute for a majority, for an upload beside a majority, and for new alerts. The product did not change.
The operator's case then passed beside the ten busy loops, with an outage of over 66 s. The other was rerun only without them.
An independent reading found the change justified but slightly loose. So the minute now starts before the last `go-on`, and alerts must flow just before that outage.

**[Another matter](starved-elections-go-round.md):** the recorded fault runs on starved cores, in which a reader waited 675 s and a cluster did not heal in two minutes.
[One cause of such stalls](site-loss-unexplained-lag.md) has since been found under another load.
