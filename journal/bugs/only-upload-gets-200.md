# only-upload-gets-200

**Found by** an independent fault run, once in about 13,000 uploads, and three times in a later run's 6,941. The leader was killed under an exposure's only upload, which got 200, "saved before", in place of 201.

**Cause.** The leader commits the entry and dies before it answers. `LeaderCalls` sends the request again to the next leader, which finds the exposure saved. An entry did not say which request made it.

**Fix.** Each request to log an exposure has a random id, which goes into the entry. The ledger keeps those of the last 1,024 exposures, and a repeat's answer names the one that saved it. The node that took the upload answers 201 if that is its own.
If the request went twice and the leader does not know the id, as one of 4.0 does not, the answer is 503. No entry's effect depends on the id, so older voters may skip it, and it needs no feature level.

| option | why not |
| --- | --- |
| Answer 201 whenever the request went twice | The first copy may have saved nothing. A true repeat would then get a second 201 |
| Always answer 503 then | It withholds an acknowledgment that is certain, and the whole upload is sent again just after an election. It remains where the id is unknown |
| Keep the id with the held exposure | With little slack, the next leader can release that before the second copy comes |

**The same mistake elsewhere.** Declarations, withdrawals, `last-lost` and changes of members give a repeat the same answer as the first. But `withdraw` refused a repeat as a typo, with "nothing was withdrawn", if the first try had been logged before the tiles could tell that its chips were empty. That was found by reading. A logged order is now never refused. And a `go-on` whose leader died after the cut was told that no file was lost. It now gets the first answer again, until an exposure is saved.

**Cost.** About 20 bytes in each entry, and up to 20 kB in a snapshot.

**Tests.** `RefusalTest.anUploadThatOutlivesItsLeaderIsNotCalledARepeat` and the two after it. The seeded simulation's telescope now fails on any repeat that it sent only once.
