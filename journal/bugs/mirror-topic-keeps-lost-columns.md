# A mirror's topic lost alerts after a fork changed a column's type

**Found by** an independent test of features together: a topic of a mirror's options, on a survey's own column, through a restore from before that column.

**How it showed.** A `float` column was lost, and declared again as a `double`. The topic then had 273 records where the mirror's own stream with the same filter had 551. After a restart it had 551, so the same offsets named other alerts.
A smaller sign of the same cause: a topic whose catalogue was removed went on with the old one until the mirror restarted, although the manual says that it stops.

**Cause.** A filter knows a column by its name and its type, and `TopicList` built each topic's filter once. That is sound on a node, where a fork that loses a column also loses every topic that names it.
A mirror's own topics are not in the log, so they outlive the fork.
The first guess was the column's place among the others. A test written on that guess passed without the fix, which is how we learnt better.

**Fix.** A built filter is kept only while the columns and catalogues that it reads are still declared as they were. Otherwise the topic stops, and is built again once it can be.
Its offsets stay: no exposure before the fork has a value in a column that the fork lost, so the counts up to there hold for any type of that column.

That alone left a moment in which the old counter could enter the new timeline, and store wrong counts for it. So a counter's reading of the timelines now ends only after the topics have been checked.
Making the topic anew at such a fork was the other option. It needs no such order, but gives every consumer the whole topic again.

The test then failed once in a full run, with the topic still unknown after the mirror listed its column. A mirror can learn a column from its rows, before the notice that makes it look at its topics again. It now compares the columns too.
We had seen that failure while writing the test, and had wrongly mended the test's wait.

**Test.** `MirrorTopicsEndToEndTest`, which fails without the fix. It does not force the moment just described.
