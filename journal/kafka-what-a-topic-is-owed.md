# What a topic is owed, and where that is kept

## The problem

[One writer](kafka-one-writer.md) made the partitions the truth, and compared them with the stream. But the stream had only today's filter, and the position lay only on the brokers. Three scripts showed on 4.0.0 what follows.

| steps | 4.0.0 | now |
| --- | --- | --- |
| Narrow a filter after exposure 2, and cut the topic back to exposure 1 | 5 of exposure 2's 10 alerts, and `publishing` | all 10 |
| Cut exposure 2 out under release 2, and upgrade through 3.1 and 4.0 | complete through 6 | that topic halts |
| Widen a filter, kill the node, and delete `skytile-positions` | every topic halts | all go on, with no repeat |

## The filters

| option | why not, or why |
| --- | --- |
| Store the alert at which the last filter began | It judges the exposure of the change. A loss that reaches behind it is still filled with the wrong alerts |
| Let the old filter finish its exposure | Eras are then whole exposures. But an operator could no longer narrow a filter to get past an alert that is too large |
| A header on each record | It says nothing of the records that are lost |
| Keep each filter's text, and the alert after which it began | Chosen. The writer opens a new stream at each change |

A new filter begins after the last alert of any partition, so the old one first fills the other partitions up to there. I first missed that this can still include a refused alert. So a position says that it is held,
and the new filter then begins right there. That span has alerts of both filters, and is the only one that is not judged.

## The copy

| option | why not, or why |
| --- | --- |
| An entry in the cluster's log | A mirror has no log. And it would put a write for each checkpoint on the path of uploads, for something that need not be agreed on |
| The leader's own file | The next leader lacks it |
| A file on every node, pulled from the leader each second | Chosen. Any position that was once true is safe to go on from, so the furthest that answers will do |

Backups do not hold it.

## The halts

Every refusal but a large alert ended the writer, and the next one failed at the same topic, so one topic held all. A held topic was tried by making a new writer, once all others had caught up.
Doing that on a timer lost, since a stream that is opened anew every 2 s may never get to its first alert. Now the running writer takes over just the refused topic. Another history still stops all topics: it shows that the brokers are not this survey's.

## What it costs

A position grows by its filters' texts and an epoch for each partition. Each node asks the leader for the copies once a second, and syncs one small file when they have changed.
A take-over makes a few more calls to the brokers. After the upgrade each topic's kept records are read once. None of this was timed.
