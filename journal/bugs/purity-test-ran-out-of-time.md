# The test of the recipes' table ran out of time on two cores

**Found by** [the suite on two busy cores](tests-failed-on-a-starved-machine.md).

**How it showed.** On two idle cores it passed in 117 s. With four busy processes beside it, it failed at pytest's limit of 240 s, in its second pass over the survey.

**Cause.** That limit is a guard against hangs, and promises nothing of the product. One test made a survey of three years and then read all of it seven times, so the guard measured the machine.

**Fix.** Each row of the table is a test, and another checks the number of rows. The survey, the filters, the figures and the limit are the same. Under that load the longest took 99 s, and all passed.

**Cost.** None. The file takes as long as before.

**Test.** `test_purity.py`.
