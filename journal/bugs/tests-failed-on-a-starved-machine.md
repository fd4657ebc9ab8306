# tests-failed-on-a-starved-machine

**Fixed,** as far as a test shows it. **Found by** a full test run that shared 32 cores with other fault tests, at a load average of over 150. Both tests had passed in the run before, at a load of about 100.

- `MirrorFaultsEndToEndTest.noFaultOfAMirrorBreaksAPromise`: a restarted mirror was not ready within the minute. Its log shows why. Each gap was filled only as far as the oldest file that the cluster kept, which took about 10 s, and by then the next files had gone too. It gained about 8 exposures a round while 25 came. That is [fixed](slow-mirror-never-serves-again.md).
- `RejoinEndToEndTest.whatTwoVotersAcknowledgedSurvivesOneDyingAndTheOtherForgetting`: after the dead voter returned, the log had a majority, and no two new exposures were published in 60 s. The nodes' logs were not kept, so we do not know whether it was only slow.

Neither test was changed.

**On two cores** of the same busy machine, at 0c8b2cd2, the suite took over two and a half hours and seven tests failed: that mirror test, two others of `RejoinEndToEndTest` in the same way, `WarmUpTest`, `CrowdEndToEndTest`, `FaultsEndToEndTest` (a worst wait of 132 s) and `test_purity.py`. Other work may have shared those cores. Only `WarmUpTest` has been looked into: it ran beside the Python tests, which on few cores now go first.

**Again on two cores,** at d508e0c7, we stopped the suite after nearly two hours and 220 of its 259 reports. Only `MirrorFaultsEndToEndTest` had failed by then.

**A recorded fault run** at e33b129e shared its six cores with other tests, at a load average of over 150. Nothing was lost or wrong, but one reader waited 675 s, and after a reboot of all nodes the cluster took over three minutes to heal. With the same seed on eight cores of its own, at cedbaaee, the worst wait was 26 s, or 54 s through faulty mirrors.

**Since then** the long runs are left to `scripts/test --all`, which wants four cores ([the suite's time](../test-time.md)), and a failed test keeps its nodes' logs. The minute that `RejoinEndToEndTest` lost was [its own telescope's](rejoin-minute-without-alerts.md).

**The recorded run's stall has been reproduced,** as [a livelock of elections](starved-elections-go-round.md), whose known causes are fixed. The fully starved reboot has not been run again since.
At half of the cores, one filtered reader also finished no exposure for 135 s after the cluster was well. That is not explained, and did not repeat alone. The suspects are a request for the register's rows, which has 4 s and waits among the queries,
a screening that is dropped after 8 s, and the test's own reader, which left after 15 s.

**A second reader** compared the recorded run with the causes that have been fixed since, and ran nothing. Each of these needs only full cores and a backlog:
[the lead went round](site-loss-unexplained-lag.md), which fits the slow healing, and [a trailing stream stayed behind](lag-past-heads-is-a-trap.md) or [a slow mirror never served](slow-mirror-never-serves-again.md), which fit the one late reader. Without that run's logs, none is shown to be the cause.

## The filtered reader's suspects, in the simulation

The threads for queries give way the most, so we made each of their steps wait, on all three nodes. A reader then asked for 40 small exposures that were 90 s old. Times are simulated.

| a step's wait, s | the whole stream, s | a filter, s |
| --- | --- | --- |
| 0.25 | 5 | 6 |
| 1 | 18 | 117 |
| 3.9 | 70 | 453 |
| 4.1 | nothing in 600 | nothing in 600 |

So the pace collapses in two places. Each had an expected failure in `StarvedQueriesTest`, which now passes, beside a test with a shorter wait. To check each cause, we changed it alone in a scratch build.

| cause | check | test |
| --- | --- | --- |
| A stream starts by asking the leader for the register's rows, within 4 s. `StoredRegisters` reads old ones among the queries. A late answer is dropped, so every try fails alike | With that read in another pool, a replay at 4.5 s a step ended in 68 s | `alsoIfAStepWaitsLongerThanASmallCallMay` |
| `Strides` shortens a filter's spans until one takes 2 s. It takes waiting for work, so where even the shortest takes longer, the filter pays all the waits again for ever fewer exposures | With an aim of 200 s, the filter took 11 s for 116 | `alsoIfTheShortestScreeningTakesSeconds` |

**A wrong guess.** We first blamed the second on the screening that is dropped after 8 s. With 800 s it was just as slow.

**What this does not show.** Both fit the reader that waited 135 s, but nothing ties either to that run, and we did not measure how long a starved node's queries really wait. In the model, waiting steps do not compete, and a longer span costs no more time.

## Their fixes

**The register's heads** are also read on the threads for delivery, in one share of their time, if the queries have not given them within 200 ms. The cost is that a slow read is made twice. Whole rows, which only copies want, stay among the queries.
At first only delivery read them. Seed 20 of `LossSimulationTest`, which hangs every node's live reads, then got no answer from the register.
`RegisterTest` hung a leader's queries to make it ask another disk, and now hangs its live reads as well.

**`SpanTimes`** aims at 2 s of work. If a single exposure takes over a second, it takes that time for a wait, and tries two. What a longer span takes beyond the wait is its work. A span that is too slow is at least halved.
Where the time was all work, spans can be twice as long as the aim, and the replicas may give one up. `SpanTimesTest` has both kinds.

| a step's wait, s | the whole stream, s | a filter, s |
| --- | --- | --- |
| 0.25 | 4 | 5 |
| 1 | 15 | 34 |
| 3.9 | 59 | 133 |
| 4.5 | 68 | 545 |

**What lost.** With at most a doubling for each span, the filter took 45 s at a wait of 1 s. Without the halving it took 32 s for 24 at 0.7 s, where the shortest span is just past the aim.

**What was left.** A replica gives up on several exposures after 8 s, waits included. Where even the shortest screening takes it that long, a filter went one exposure at a time: `alsoIfTheReplicasRunOutOfPatience`.
That limit keeps a screening within the 15 s after which a second replica is asked, so it cannot simply count work.

**The last fix** stops screening where it cannot pay. Without a screen, small exposures are listed 16,000 rows to a call. So once a screening has been slow, and the next would be shorter than that, `Strides` lists plainly for a while.
The test passes unchanged. None of these fixes has been tried on starved real nodes.
