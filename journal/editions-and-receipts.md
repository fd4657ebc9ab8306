# Editions, receipts and riders

## The problem

A restore or a `go-on` loses exposures, and their ids are used again. Three open bugs had one cause: the cluster had forgotten the other history, and nobody was asked who remembered it.
A file that was sent again could get other alerts under the same ids. A lone node on an old copy of its folder took the next exposure as if nothing were missing. A reader resumed in another history.
Each bug's file proved that no rule within the cluster could tell. Release 4 also adds three more things that alerts depend on: recipe 3, declared columns and withdrawals.

Besides, `FeatureLevel` gated nothing, and `Decide` named the recipe. The first upgraded leader would have logged recipe 3 to peers that cannot build it, and a resend could not have asked for the recipe that it had at first.

## Where the recipe is fixed

At `Save`, by the ledger, from the map's level. The acknowledgment must name the recipe, and the columns change what an upload's content is, so `Decide` is too late for both.
The uploading node cannot fix it either, since its map may be old. `Decide.recipe` stays 2 for ever, and binds only rows without premises, so a replay of an old log gives what it gave at first.

## What names the past

The digest chains decisions, and in a backlog the predecessor's is not made when the answer is due. The options were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| The predecessor's digest, for all | Every acknowledgment would wait for a decision. With a shard down, nothing could be acknowledged, though the backlog exists for just that |
| The predecessor's content hash alone | It misses a replaced exposure two steps back |
| A chain of contents from the first exposure | It is the cleanest definition, but old rows lack it. Ten years are 3.6 million rows. The leader would have to read them all before its first answer after an upgrade, and so would each upgraded node while the leader is old, and each process before a 200 for an old exposure |
| A hash of the last N rows, after the digest before them | No N is safe, since the backlog's bound is a setting |
| **A chain of contents that starts from the digest after the last old exposure** | Chosen. It costs one hash for each save, and reads no old row |

Its price is paid only during an upgrade, and in resends of recipe 2: such a receipt needs the predecessor's decision, so while decisions are stalled those uploads are saved but get 503.
In exchange an old exposure's receipt names the decisions themselves, which matters for recipe 1, whose rule is gone.

A first plan checked `previousReceipt` for an old exposure against the digest before it. After a restore the ledger has only the last row, and not that digest.
But the check can run forwards: the receipt's past, and then the row, must give the row's digest.

## Riders are spelt out

A hash of the riders would be shorter. But after a loss the cluster must pick the receipt's riders out of those that wait, and say which are missing, and a hash can do neither.
Nor may the receipt simply bring them back, since the telescope's token would then declare columns and withdraw exposures. The reason of a withdrawal is left out, so that an operator need not remember the words.

## How a loss is known

The first design stamped "may have replaced a lost one" on each row as it was saved. That fails for `go-on --last-lost`: the telescope is retrying all along, and its upload would beat the operator's word.
The second kept only a list of losses, and a mirror could then have an exposure before the news of its loss, and answer 200. So the row has a count, and the list has the bounds. A count of 0 needs no further look-up.

A go-on shows only in the leader's term, so the leader logs it. One trap was found by reading: a cluster that had a go-on years ago would have logged it at the upgrade, refused the exposure that was then on its way as "perhaps published by an earlier release", and so stopped the survey.
The first note therefore counts only go-ons since the leader's process started.

With losses in the log, the restore's note, its gossip and the search for it after a go-on are gone. The refusal is now made where `Save` is applied, which also catches an upload that was in flight through the go-on.
Nodes still answer release 3.1's question about the note, or a node of that release which restarts during an upgrade would take no uploads.

Kafka's publisher resumes with `after` and checks its digest by itself. The first version refused it too, which would have stopped Kafka after every restore.

## Tests

`EditionSimulationTest` sends a survey while leaders die, riders are logged and the level rises. It loses the second half by a rollback or a cut, gives the lost orders again in any order, and resends with receipts.
It found one real bug: a node that had not yet heard of the level's rise checked a receipt of recipe 3 by the old rule, and gave a false 409. Such a node now asks for the map before it refuses.

600 seeds pass. Six bugs were then planted, one at a time, and the suite's 60 seeds were run.

| planted | how it showed |
| --- | --- |
| A snapshot drops the riders that wait | Voters' ledgers diverged, and an invariant of `Decide` broke |
| A snapshot drops the losses | The same |
| A cut forgets the riders of the exposures that it cuts off | A rider was neither carried nor waiting |
| A resend gets the newest recipe | Its receipt differed |
| `Decide` binds the recipe of every row | The next `previousReceipt` was refused |
| A mirror does not store the outlook | At first not at all, since the restarted mirror heard it again. The mirror is now restarted out of touch, and then it showed |
