# Kafka's commits at a restore or a promotion

## The problem

Release 5.0 kept commits only in the log. After a restore or a promotion every group was new, so one under `latest`, the stock policy, [skipped alerts in silence](bugs/stock-consumer-skips-after-a-restore.md), and one under `earliest` read its whole topic again.
We built only the chosen options. The others were judged on paper.

## Getting them into the new cluster

| option | outcome |
| --- | --- |
| The first coordinator reads a file | Its node may have been restored without one, and a backup before the first consumer would lack the commits |
| Each node hands them in, as it does withdrawals | A consumer may ask first, be told of no commit, and skip |
| The founding entry carries them | Chosen. Nothing is served before it |

A backup first replaced one file of commits each day. That broke its promise only to add files, as `BackupGuideEndToEndTest` showed, so each backup now adds its own.

Only offsets are copied. Members would make each group wait for sessions that have ended. An old copy only repeats alerts, unless the group has since been moved back on purpose.

## Mirrors

A mirror has no token, so all that it may fetch is public.

| option | outcome |
| --- | --- |
| A token for mirrors | Every mirror that runs today would be promoted without commits |
| Only each login's lowest offset | It hides the names, but one stopped group sets back all the others |
| Sealed under a key from the login's token | The strongest. But the ledger holds no secret of a login, so the key would have to be caught at a SCRAM login and stored. Groups from 5.0 have none, and a new token or mechanism would lose the commits |
| Sealed under a hash of `LOGIN/ID` | Chosen. No name can be listed. Whoever guesses one can read that group's offsets and their text, and nobody can change them |

The copy is fetched whole unless its hash is unchanged, since groups that are reading change all their offsets every five seconds anyway. A mirror rests in proportion to its size, so it takes at most 128 KiB/s.
It takes a copy only from its own timeline. Where the mirror and the survey have a group of one name, the lower offsets stay.

## A group that the copy lacks

It [was behind at the copy](bugs/group-behind-at-the-backup-skips.md), or began after the copy, or it is new, and no request tells which. Under `earliest` it may be owed everything. Under `latest` it is owed at most what came after the copy. But the coordinator never hears the policy.

| answer to such a group | under `earliest` | under `latest` |
| --- | --- | --- |
| No commit, as before | right | skips |
| The fork | skips the past | right |
| The beginning | right | every new group gets years of alerts before a live one |
| No commit, and the next end that a client of that id asks for is the fork | right | right, unless two clients share an id, as all of librdkafka's do |
| A stand-in that is out of range | right, but ends are wrong for a while | right, unless the program starts itself |

We first built the last, and now tell every such group **the beginning**.

### Why the stand-ins lost

The client fetched at the stand-in, was refused, and asked that node for the beginning or the end. The stand-in itself named the exposure at which the copy was made, and the node gave that as the end. Commit 2f3565d2 is the last that has them.

Our wrong guess was that only a client's reset would see this. Programs see it too, and an independent test showed two wrong answers that 5.0.0 did not give:

| a program that | got, of 20,000 alerts | why no other offset helps |
| --- | --- | --- |
| [reads up to `endOffsets`](bugs/end-offsets-are-old-after-a-restore.md) | 7,551 to 15,729, in 3 of 22 runs | Its question for the end is the same request as a reset's |
| [seeks to the beginning if it has no commit](bugs/program-that-starts-itself-skips-after-a-restore.md) | 16,000, in 5 of 5 runs | It takes any offset for a commit, so only the beginning is right for it |

They had also needed four repairs, [for notices](bugs/stand-in-skips-the-first-notice.md), [librdkafka's commits](bugs/stand-in-stops-librdkafkas-commits.md), [doubles](bugs/rounded-stand-in-skips-exposures.md) and [broken connections](bugs/forgotten-group-still-skips.md), and a list of the clients that could be given one.
With them went the copy's last exposure, and its hashes of the groups' ids. No release has stored those.

The group is told the topic's first offset. Zero leads to the same alert, but is out of range in most topics, and a client that checks its commit against the ends would reset. So zero is only for a topic that the coordinator's node has yet to count.
The start of the newest range would show a true lag, but librdkafka commits nothing below the offset that it was told, so a program that seeks to the beginning could not commit before the fork.

**The cost.** While the doubt lasts, each new group under `latest` reads the whole topic before a live alert, which in an old survey is years of them, and the nodes must build those. Its owner can commit the end first. Its lag includes the fork's jump until it gets there, as any group's does.

### How long

The doubt must end, or no group could ever start by `latest` again. It first lasted three days, and [now as long as an unused group is kept](bugs/forgotten-group-still-skips.md). Coordinators count that down by the hour. Exposure ids can jump, and clocks be wrong.

A recorded fault run on three nodes, with a restore, a promotion and wrong clocks, then passed. No consumer waited over 5 s by its count.

## What remains

- A program that seeks to the end if it has no commit starts at the beginning too.
- A lone voter that boots on an old copy begins no doubt, since every reboot would.
- As on any broker, a group under `latest` skips what comes while it is stopped, in a partition for which it has never committed.
