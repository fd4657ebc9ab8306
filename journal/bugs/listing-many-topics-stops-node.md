# Listing many topics ended a small node

`listing-many-topics-stops-node`. **Fixed. Found by** an independent test of the limits.

**How it showed.** Sixteen clients ran `kcat -L` on a node of 512 MiB with 1,000 topics of 256 partitions. It ended within 3 s.

**The cause.** Each request made an object and two lists for each of 256,000 partitions, and its answer was charged only afterwards.

**The fix.** The answer's length is reserved first, in the limit on unread answers, and a partition's object is made only as it is written. The same clients now get about 17 listings a second.

A fetch had the same mistake. Its connection kept a reader for every partition that it named, for 30 s, and a note for every offset that was out of range, for good. A partition now has a reader only once it has records, and both count in the limit on requests.

**What it costs.** A listing waits up to 20 s for room. The protocol has no error for a whole listing, so after that the connection is closed, and the client asks again.

**Test.** `ManyPartitionsTest`.
