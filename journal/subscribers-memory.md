# What subscribers hold, and where it is counted

Five bugs of 5.0.0 had one cause: memory was taken before it was counted, or counted by a guess. This is the list that was made to find the others. Sizes are at the default `memory-mib`.

| holder | what | counted |
| --- | --- | --- |
| Kafka connection | its input, and a decoded request at 64 times its length | requests, 128 MiB, first |
| | a reader for each partition with records, a note for each offset out of range | requests, 512 bytes each, first. **Was in no limit** |
| partition | a stream | streams, three for each MiB |
| | alerts read ahead | read-ahead, 64 MiB, first, and two batches of 8 KiB beyond it. **Was two whole alerts beyond it** |
| | a long alert's head | read-ahead, afterwards. It is a few KiB, and ends its batch |
| fetch | its records, on the heap while a batch is written, and then outside it | unread answers, 128 MiB, first, by a bound. **JSON was a guess** |
| listing of topics | its bytes, and an object for each topic | unread answers, first. **Was afterwards, with an object for each partition** |
| listing of groups or of all their commits | objects for all that a login has stored | two at once. **Was in no limit** |
| other Kafka answers | objects in proportion to the request | requests |
| topic | a stream that counts, and what that reads ahead | streams, and read-ahead |
| | one recent page of its counts | dropped before the heap runs out. **Was in no limit** |
| | the last page of its counts, up to 64 KiB | only by the 1,000 topics: 64 MiB, which is a quarter of the smallest heap |
| consumer group | its members, offsets and assignment in the coordinator, which takes about 300 bytes for each partition assigned in the new protocol | only by what is stored: its login's limit, first, and 32 MiB in all. **An assignment passed no login's limit.** Neither follows `memory-mib`, [which is open](bugs/pattern-subscriptions-stop-coordinators.md) |
| HTTP stream | its connection, cursor and outbox | streams |
| | its filter and lists | filters, 384 MiB |
| | the schema, header and encoder of its catalogues' rows | filters, first, once for equal streams. **Was in no limit** |
| | its catalogues' labels | shared by all. **Was a copy each** |
| | unfinished and unsent blocks | `SendMemory`, which drops them and builds them again |
| | a block while it is rendered | by the number of threads, and a bound on each block. **Null rows of catalogues had none** |

`LiveHeapEndToEndTest` measures the smallest node with 1,500 streams. Those that name eight wide catalogues take 24 KiB each, with their filters.

## Reading ahead for Kafka

The share must be a real bound, and readers who have stopped must not hold up the others. These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Wait for the share | One stopped consumer of a wide topic fills it, and all others wait |
| Evict whoever holds the most | Every slow consumer would lose its connection each time that it pauses |
| Drop a stopped reader's alerts, and open its stream again | A quorum read and a skip each time. Two readers could drop each other's for ever |
| Keep only the ids, and build each alert as a look-up | Every alert is built twice, one round trip at a time |
| Lend the stream the fetch's room | A fetch ends after half a second. An alert that takes longer to build would never come |
| **Withhold the alert** | The stream stops before it, and usually still has its chunk. The fetch makes room, asks, and waits for that one alert |

## Outside the heap

At the default memory the cap is 1,536 MiB. The bounds were 789 for chunks and the spool, 280 for unsent blocks, 128 for replays, 64 for alerts in passing, 215 for rendered blocks and histories, and 128 for Kafka's answers. That is 1,604, before the connections' own buffers. Nobody has seen the cap reached, but use has come within 2% of it.

Lower shares would cost every load something, for a peak that needs all of them full at once. So the 215 MiB of rendered text now give way: once the slabs in use pass five sixths of the cap, each block that a stream finishes drops the excess from those caches. The other slabs add up to 1,261 of those 1,280. This was not measured under a load that fills them all.

That needs a true count of the slabs in use. `SpareSlabs` never subtracted one that was left to the collector, or one that could not be allocated. It now does both (`SpareSlabsTest.onlyWhatIsHeldCountsAsUsed`).

## The length of a line

To measure a line first would render it twice. To reserve it piece by piece lets two large lines each hold half of what they need. So a fetch reserves a bound at once, and gives back the rest. No byte of Avro grows more than one in an entry that is all nulls, which gives the bound: 9 times without declared columns, and 80 times with the widest.
