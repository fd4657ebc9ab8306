# A stranger can make an anonymous consumer group skip alerts

**Open for an id that a stranger knows or guesses.** **Found by** an independent reading of the manual, which said so.

**How it shows.** Anybody who uses the same `group.id` without a login commits for that group, or deletes it. Its owner then goes on from there, with no error.

**Cause.** An anonymous client has nothing but the group's id, so its owner on a new machine and a stranger send the same requests.

| tried on paper | why it fails |
| --- | --- |
| A group belongs to the address that made it | Members on several machines, and a restart at a new address, are locked out |
| Only members may move a commit forward | A stranger joins, and stock tools could no longer reset a group |
| Each address goes on from its own last commit | A member that takes a partition back rereads all that the others have read since. A stranger who joins still takes half the partitions |
| Ids are secret, and no anonymous group is listed | Stock tools list nothing, and the ids that people choose are easily guessed |

**A second reader found no fix either.** Let a consumer read, stop, and be followed by another with the same `group.id`, which reads and commits. That is an owner who has moved to a new machine, or it is a stranger, and the requests are the same. When the first machine returns, the owner is owed nothing in one case and everything in the other. The only answer that skips in neither is to go back to where that machine stopped. That is the third row: every group with two machines would reread all since each one's last turn, without bound, and its lag would never fall.
Telling them apart by `client.id` would pass the test below, and nothing else: librdkafka's is the same everywhere. Refusing anonymous commits would stop every program that follows the manual of 5.0.0.

**A third reader built the third row,** as commit 6148bd25. One machine committed 10 and then another 90:

| who | should go on from | did |
| --- | --- | --- |
| The owner, after a stranger elsewhere | 10 | 10 |
| The owner, after a stranger behind the same router | 10 | 90 |
| The owner at a new address, after a stranger | 10 | 90 |
| A member that takes a partition back from its partner | 90 | 10 |
| A group that its owner has reset from a laptop | 90 | 10 |

The first and fourth are the same requests. It mended one case and broke two, so the next commit removed it.

**What was fixed.** The guide gave every reader the id `mine`, so all who copied it shared one group by accident. And a well chosen id was no help, since anybody could list it or read it in the feed. An anonymous id that begins with `secret-` is now never listed, and mirrors get its commits sealed. The guide's consumer draws such an id. Hiding all ids would have emptied the lists of stock tools.

A login ends it, and [a stranger can no longer lock a group out](full-login-refuses-its-groups.md).

**Test.** `WideGroupsTest.aStrangerCannotMakeAnAnonymousGroupSkipAlerts` is expected to fail. `anAnonymousGroupWithASecretIdIsListedToNobody` and `CommitCopyTest` show the rest.
