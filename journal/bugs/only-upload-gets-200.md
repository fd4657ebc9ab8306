# only-upload-gets-200

**Open.** **Found by** an independent fault run, once in about 13,000 uploads, and three times in a later run's 6,941. The leader was killed under an exposure's only upload, which got 200, "saved before", in place of 201.
The exposure is saved once, and either status acknowledges it. Only a sender that counts 201s, or takes a 200 as a sign of a second sender, is misled.

**Cause.** The leader commits the entry and dies before it answers. `LeaderCalls` sends the request again to the next leader, which finds the exposure saved. An entry does not say which request made it. Release 3.1.0 retries by the same code.

| option | why not |
| --- | --- |
| Answer 201 whenever the request went twice | The first copy may have saved nothing. A true repeat would then get a second 201 |
| Answer 503, as after a 425 or 429 to a second copy | It keeps the contract, but withholds an acknowledgment that is certain. The whole upload is sent again just after an election, and then gets the same 200 |
| Log a random token of the request with the entry | This is the fix. It changes the log's entries and what a new leader must remember, and the format of 4.0.0 was fixed |

**Test.** `RefusalTest.anUploadThatOutlivesItsLeaderIsNotCalledARepeat`, which is expected to fail.
