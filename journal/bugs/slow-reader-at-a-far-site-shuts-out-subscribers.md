# A slow reader made a sound node refuse other subscribers

**Found by** an independent test of [the fix for slow outward links](slow-outward-link-starves-stock-readers.md), which had caused it. No release had it.
A node had 20 Mbit/s to its peers, and a wide link to its subscribers. One of those chose to read 2 MB/s. It was cut every 33 s, and each time all new streams were refused for 15 s.

**Cause.** The node took the path to its peers for the path to its readers.

**Fix.** The kernel says for how long a reader's own window has been full. A reader for whom that is half of the time starts no trial, and is never cut. A verdict that cuts nobody refuses nobody.

**What stays.** At such a site, a reader whose own line is about as narrow as the site's link is still moved. A second reader [found no safe way to spare it](slow-outward-link-starves-stock-readers.md#a-second-readers-attempt).
Each such move still shut out all other subscribers for 15 s. A slow outward link now refuses only the clients that it has cut. The cost is that a newcomer to a link that really is slow gets in, and is moved by a later trial.

**Tests.** `OwnLinkTest.soDoesOneWhoseOwnMachineHasNoRoomThoughThePeersAreFar` and `aReaderThatIsSentAwayShutsOutNoOtherClient`.
