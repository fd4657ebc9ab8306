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
