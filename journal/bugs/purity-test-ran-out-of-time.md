# The test of the recipes' table ran out of time on two cores

**Found by** [the suite on two busy cores](tests-failed-on-a-starved-machine.md).

**How it showed.** On two idle cores it passed in 117 s. With four busy processes beside it, it failed at pytest's limit of 240 s, in its second pass over the survey.

**Cause.** That limit is a guard against hangs, and promises nothing of the product. One test made a survey of three years and then read all of it seven times, so the guard measured the machine.

**Fix.** Each row of the table is a test, and another checks the number of rows. The survey, the filters, the figures and the limit are the same. Under that load the longest took 99 s, and all passed.

**Cost.** None. The file takes as long as before.

**Test.** `test_purity.py`.

## It came back

A second survey was later added to the same set-up, and CI then failed there at 240 s. That run took 43 minutes, where the suite usually takes 18.

**It was no hang.** By the times of the nodes' files, both surveys went on throughout, at 2 to 20 files a second, where another run had made over 60. A lone node took 20 s to start.
Nor was it a regression: on two cores the first survey took 18 and 11 s on 4.0.0, and 16 and 11 s on e46fd64a, alternately. Beside ten busy processes the set-up failed in the same way once, and took 210 s another time.

| option | verdict |
| --- | --- |
| A test for each survey's set-up | The first alone had taken 160 s of the 240 |
| Smaller surveys | The manual's figures come from these |
| **A limit of 1,200 s for this file** | Chosen. The limit only ends a hang. The surveys, filters and figures are the same |

**Cost.** A hang in this file now takes 20 minutes to show.
