# Telling two histories of the log apart

Raft orders logs by term. That is sound only while every leader held all that was committed. Two things start a leader
without that proof: an operator's `go-on`, and a lone voter that takes its folder at its word after a reboot. We call
each a **break**. After two breaks that never heard of each other, a higher term means nothing.

## Options

| option | why not |
| --- | --- |
| Start each `go-on` at a random term | The terms no longer collide, but the earlier `go-on` still wins half of the time, and always if it was the second of its line. We do it too, so that entries of two histories never look alike |
| Put the time of day into the term | A wrong clock would then lose exposures |
| Let the leader jump above a returning voter's term | It needs a leader. After a power cut the guard would still pick the wrong log as the best |
| Ask a leader whether it holds the asker's last commit | It cannot say once it has trimmed, and a cold copy repeats both term and index with other entries. A commit bound also need not be committed |
| Write the breaks into the log as entries | A new kind of entry has to wait for a feature level, and is not there yet when the first election needs it |
| **Each voter records the set of breaks that it has been through, and Raft's calls carry it** | Chosen |

None of the others was built.

## Why it is safe

A `go-on` takes effect only once a majority has recorded it, since calls pass only between equal sets. Those that missed
it are then a minority, and gather no votes. If one set includes the other, the later `go-on` saw the earlier and chose a
higher term, so plain Raft is right, and the voter that missed it just adopts it. If neither includes the other, the side
that can still commit is the later one. The other gives up its whole log and its term, and keeps the files.

A lone voter's majority proves nothing, so its break carries the end of its log. Every other node's log was at most that
long, unless the voter had forgotten. So a longer log without that break is a rival. This works for clusters that grew
under 3.0.0 too, which have no record of the growth. Nobody accepted a loss here, so neither side gives way by itself.

After a power cut with rivals among the voters we do not take the majority's side. One old copy can make the earlier
history the majority. The voters wait, and say so.

## Cost

- Each of Raft's calls grows by about 40 bytes for each break. A cluster gains one for each `go-on`, and for each boot while it had one voter.
- The files `voter` and the mark gain a field, and `descent` and `members` are new. 3.0.0 skips all of them, and its calls, which name no breaks, are let through.
- Two `go-on`s that 3.0.0 gave have no ids, and cannot be told apart afterwards.
