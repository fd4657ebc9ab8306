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

One that the copy has seen, but without a commit for a partition, [starts at the beginning](bugs/group-behind-at-the-backup-skips.md). Any other began after the copy, or it is new, and no request tells which. Under `earliest` it may be owed everything. Under `latest` it is owed at most what came after the copy. But the coordinator never hears the policy.

| answer to such a group | under `earliest` | under `latest` |
| --- | --- | --- |
| No commit, as before | right | skips |
| The fork | skips the past | right |
| The beginning | right | every new group gets years of alerts before a live one |
| No commit, and the next end that a client of that id asks for is the fork | right | right, unless two clients share an id, as all of librdkafka's do |
| A stand-in that is out of range | right | right |

We chose the last. The client fetches at the stand-in, is refused, and asks that node on that connection for the beginning or the end. The stand-in itself names the exposure at which the copy was made, so the node needs no word from the coordinator.
It lies in the gap below the topic's newest range, since [librdkafka could not commit after a higher one](bugs/stand-in-stops-librdkafkas-commits.md).
Only clients that are known to fetch before they ask get one, and the others are told the beginning.

The doubt must end, or new groups would start ever further back. It first lasted three days, and [now as long as an unused group is kept](bugs/forgotten-group-still-skips.md). Coordinators count that down by the hour. Exposure ids can jump, and clocks be wrong.

A recorded fault run on three nodes, with a restore, a promotion and wrong clocks, then passed. No consumer waited over 5 s by its count.

## What remains

- A forgotten group under `latest` skips, with the refusal in its log, if [no node knows it](bugs/forgotten-group-still-skips.md) by the time of its question.
- A group that began after the copy, and was then moved to before it, starts at the copy under `latest`.
- A stand-in is one of 2²⁰ offsets. A consumer of a forgotten timeline that holds just such an offset is taken for a forgotten group.
- A lone voter that boots on an old copy begins no doubt, since every reboot would.
- As on any broker, a group under `latest` skips what comes while it is stopped, in a partition for which it has never committed.
