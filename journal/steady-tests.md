# Steady tests

One failed run of the suite can hold back a release, and release 4 [had several](bugs/tests-failed-on-a-starved-machine.md). A review counted 122 sleeps, 41 helpers that wait, and eight JVMs that shared all cores.
We looked for the ways in which one test can fail another, or fail by luck.

| cause | what we saw | change |
| --- | --- | --- |
| A test takes another's cores | The simulations run their seeds on every core that they can see, beside clusters that have a minute to keep | Each JVM, with the nodes that it starts, gets four cores of its own (`.mvn/own-cores`) |
| A test takes another's port | By reading only. The search for free ports bound each candidate for a moment before it asked whether another test had claimed them, so it could meet a node that was restarting | It claims first, and tries the ports afterwards |
| Each class waits in its own way | Several loops had no bound, and others failed without saying what they had waited for | `Await`, with each test's limit unchanged. A second reader found none loosened |
| A check that nothing runs rots | `check-upgrade` [had done so](bugs/check-upgrade-had-rotted.md) | The full suite runs it, from the last release and to a made-up next one |

The tests of the Kafka publisher, and a few loops that do more than wait, keep their own loops. Sleeps that pace a load or let a fault last are part of their tests, and stay.

## What own cores cost

Both runs were on 32 cores that other work shared, at loads of 35 to 60, and the second has release 5's new tests too. So they bound the cost, and do not measure it.

| | all classes' times, summed | the longest simulation |
| --- | --- | --- |
| shared cores | 6,260 s | 118 s |
| own cores | 7,620 s | 336 s |

The Python tests and the upgrades are not confined, since eight shares leave no cores over. Seven shares and one for those would make the Java tests a seventh longer, by arithmetic.
Surefire sets `JAVA_HOME` to the folder of whatever `bin/java` it is given, so our first wrapper called itself until it had no cores left. The profile now passes the real one.

## The larger cause was luck, and not load

No test failed for want of cores in those runs. Four simulated ones failed after changes that had little to do with them. A simulation repeats exactly, but any new task or random draw shifts all later draws, so a test of one seed
is a new sample after each change. Three had been passing on a lucky sample of a real fault:

- An owner that kept stopping [was never pinged](bugs/owner-within-its-grace-slows-a-backlog.md).
- Screened spans that were asked for together [were all given up together](screening-the-past.md#spans-that-were-asked-for-together-failed-together).
- A leader [was blamed for a file that all had lost](bugs/leader-blamed-for-a-lost-file.md).

Each was fixed in the product, with the test's bound unchanged. The fourth, in `CatchingUpTest`, is told with [the design of delivery](delivery-at-any-lateness.md).
So when a simulated bound fails after an unrelated change, run it under ten timings and look at the spread before anything else. Other tests of one seed probably hide more of the kind.

## What the check of upgrades caught at once

A note in recipe 3's schema had been reworded for recipe 4, which shares that schema. No alert changed, but the header of every replayed stream did. No other test saw it.
It also showed that the referee read a coverage table with titles such as `ra1[deg][ICRS]` as one without corners. It now reads those titles, and refuses any other unit.

## The search after two tests failed in CI

Two tests failed in CI on a commit that had passed here. One listed a folder that a node was changing, and the other [asked a node for a topic that it had yet to hear of](bugs/new-topic-called-unknown.md).
We searched all tests for both kinds, and read nearly all that use real threads or processes. Only the first row below was seen to fail. The others are by reading.

| race | where | change |
| --- | --- | --- |
| `consume(7, 60)` of confluent-kafka 2.14 returns after the first 200 ms in which any record came. On its own mock cluster it gave one record after 0.21 s | Two Python tests. One failed in a full run under load | They read until all have come, within the same minute |
| A voter deletes its set-aside log one tick after it has recovered | `RejoinTest` copied its folder just then. Other tests of the log, of secrets and of faults walked live folders | `Folders` has one walk, which leaves out what vanishes |
| A log has no open segment while it begins another or starts again | The fault test's rot | It waits for one with entries. Our first version took any, and a second reader saw that it would tend to catch one that is still empty |
| A scrub mends one copy of a catalogue from another that is yet to be spoilt | `CatalogsEndToEndTest` | The nodes are frozen meanwhile |
| The status calls a restarted node reachable from its last life | The same | It asks each node too |
| A slow first connection uses up a stream's two seconds, so the last failure is its cut and not the refusal | The same | The first read must fail, and a second must name the catalogue |
| The page draws itself anew between finding an element and reading it | `Browser` | It finds and reads again |

Three more failed in later full runs, at loads of 250 to 500.

- `MirrorTopicsEndToEndTest` showed [a real delay](bugs/mirror-topic-keeps-lost-columns.md) in the mirror.
- `RivalHistoriesTest` spoils a lone voter's file as a rival's answer is on its way. The voter's first record of its commit bound falls due at the same tick, and could end the session before the answer came.
  With the answer delayed by 500 ms, the old test failed 10 times in 10, and one that first waits for that record passed 10 times in 10. A second reader found it as strict in its assertions.
  It does leave out that order: an answer that comes after its session has ended is dropped, as a lost one would be, and the voter leads again if the rival then stays silent. Waiting for the answer would narrow that, and was not done.
- In `TopicsEndToEndTest`, `group remove` said that there was no such group. By our reading the command had put its order to a second node after two seconds, and printed the repeat's answer. The test now names one node. A user on a slow cluster can still get those words for a group that the command did remove.

### Ways to make a race show

None of these found another. They are scratch changes, and are not in the repository.

| way | what ran | result |
| --- | --- | --- |
| Freeze one JVM of the test at random, for up to 0.1 to 0.2 s, half of the time | About 70 classes, most of them once or twice, and half of the Python tests | No race. It spoils tests that freeze a node themselves, since it may wake that node |
| Let nodes hear of declarations 1.5 s late, and mirrors take each exposure 0.3 to 0.5 s late | Parts or all of 12 classes with topics or mirrors, and 101 Python tests | All passed but one, whose mirror could not take 305 exposures at that pace within its limit |
| Sum the times of all simulated events, and compare two JVMs | 597 simulated tests, with 16 seeds where they have many | All equal, so none of them was seen to depend on the order of a hash or on a cache's luck |
| Count the claimed ports through a full run | | At most 555 of 2,200 places, so the search for free ones does not run out |

With about two cores for seven such runs at once, a JVM took over a minute to start, and three tests ran out of time. We changed none of those limits.
The fault test's record reached 2 GB in a run that such a load had stretched to eight minutes. Three at once filled a disk of 8 GB, and uploads stopped.
Once a node ended on a SIGHUP, in the second in which the shell that had started the run ended. We did not find out why only the node got it. Nothing in the product or its tests sends one.

## A deadline on a starved machine

With the roll call in place, `ChipWorkersEndToEndTest` failed once in a full run beside eight other jobs, at a load of about 115 on 32 cores. Its worst wait past the deadline was 8.4 s, against a bound of 5.
A deadline now counts only the time in which the leader runs, and each stall of half a second takes it back by two, so a starved leader is meant to wait longer. The unchanged test on four quiet cores had a worst wait of 1.2 s.
