# Timelines

**Decided.** Each restore, promotion and `go-on` begins a timeline with a random id, and records where it forked. A reader must show its side of a fork, and an upload needs its receipt until an operator reopens the survey. This replaces [the record of losses](editions-and-receipts.md).

## The problem

Ids are used again after a loss. Release 4 kept proof of one's past optional, so the cluster tried to work out which ids were in doubt. It used the time of the loss, an operator's `--last-lost`, the rows that a cut forgot, a mark in receipts, files beside the pid, a vote among founders, and a mirror's list of losses that the cluster had forgotten.
Each of those closed one bug. [A second restore of one backup](bugs/second-restore-forgets-the-first.md) was still open, because nothing in a backup can know what happened after it.

A random id needs no such knowledge: a timeline that a cluster has never heard of is one that it does not have.

## The model

`TimelineModel` runs the product's `Timelines` and nothing else. A seed has 300 steps: uploads, resends by receipt, backups, restores, promotions, cuts, go-ons from old copies, reboots on old folders and reopenings.
Old clusters keep running beside restored ones, and three mirrors and all readers turn to any server, so it is harsher than life. The suite runs 2,000 seeds in under 2 s. Each of these weakened rules fails it:

| weakened rule | what goes wrong |
| --- | --- |
| Ids are counted, as PostgreSQL's are | Two restores of one backup share an id |
| Only the last fork counts | A reader from before an earlier fork passes |
| An unknown timeline is trusted | A reader of a sibling passes |
| A fork leaves the survey open | An id gets other bytes |
| A single node's reboot is no fork | One timeline has two histories |
| A stream outlives its timeline | Its reader has new alerts under the old name, and a stale mirror takes it |
| A mirror takes any upstream's timelines | It names the new timeline while it holds lost rows |
| A mirror ignores the timelines of rows | It gets lost rows from a stale upstream, or new rows before their news |

The last three were not in the first sketch, which was a list in the outlook and a header. They came from writing down the one invariant: a server's rows are the start of the history of the timeline that it names. They were found on paper, and the model then confirmed them.

## Choices

| question | chosen | what lost, all on paper |
| --- | --- | --- |
| How does a mirror keep the invariant? | Each row names its timeline, and the mirror moves there before it takes the row | A timeline in the news alone: rows also come by pages, from any upstream. Holding rows back until their news has come: a mirror that skips ahead needs the rows to trust the news |
| Who draws a restore's id? | The first leader | The command: machines restore apart, and a restored folder can be copied and started twice |
| When does a node hear a fork? | The leader sends no bulletin until it is logged, so the epoch's fence orders the two | A check of each exposure in each stream |
| Does a fork that only got resends pass an old reader? | No | A receipt may be from a sibling branch, which was the open bug |
| Does a new survey have a random id? | Yes | A constant would let a reader pass into a survey that was founded again |
| Is `from=` with a timeline checked? | Yes, unless it has a digest | Only a bare `from=` looks like a new reader |

## Release 4's losses

They have no place, only a time and a last id, and each row counts the losses before it. A fork at a guessed place would refuse resumes that 4.1 served, and no fork would serve some that it refused. So they become forks that bind no position, and a reader without a timeline is still judged by its row.
`EarlierLosses` and `Editions.lostId` stay, since whether an old `Save` took effect depends on them. They also rule while a member runs 4.1. A go-on in that time closes nothing, even if all running nodes are new.

Timelines appear only at the new feature level, and an old survey's id is all zeros, which clients leave out. So no client sends `timeline=` to a node of 4.1.

At first an upgraded survey kept the zeros until it forked. An independent test on real processes showed two joins from that: Python's `stream.timeline` was empty there, and a single node that booted on its folder from before the upgrade had the same id again. So the upgrade itself now begins a timeline.
The same test showed that any matching digest passed `from=`, even one far behind it, beside a timeline that showed the loss. The digest must now reach the position, and clients leave the timeline out while they wait at a start in the future.

## A single node on an old folder

Nothing on such a machine differs from a reboot at the time of the copy. The guard already counts that start as [a break](breaks-in-the-log.md), so it now also begins a timeline. Closing the survey would stop a telescope at each reboot, and refusing a bare `after=` would punish readers of a survey that lost nothing. So that fork is open, and binds only readers that name a timeline.
It also gives the lost stretch's successor a later time, which Kafka's offsets will need.

[The manual](../docs/reference/timelines.md#what-remains) lists what remains. The model shows that a bare reader's two cases with `after=` occur, and that there is no third.

## For whoever goes on

- `Timelines.ofExposure` gives the timeline of an id, and `forkedMillis` rises along the list. Between branches only the clocks order them.
- A mirror's fork with the cause `UNHEARD` has no true time, and a later place than the true one. The next news replaces it, but a promotion or a backup at that moment keeps it.
- A mirror may pass through older timelines while it copies from a mirror whose rows were lost and sent again. Each step cuts its streams.
- `bugs/keeping/last-lost-ends-incremental-backups` and `resend-jumps-past-the-earlier-release-check` use `--last-lost`, which is gone. `BackupWriterTest` and `RecipeRestoreEndToEndTest` guard what they did.
