# A topic that had just been made was called unknown

**Found by** one failure of `TopicsEndToEndTest` in CI, where `kcat` ended with status 1. The test had thrown away what it said.

**How it showed.** A script made a topic with `curl` and read it with `kcat` at once, on three nodes. It failed 65 times in 120, with "Failed to query logical offset END: Unknown topic or partition".

**Cause.** Nodes hear of a declaration within a heartbeat, 200 ms. A request for metadata already made its node catch up first, but the client then asked the partition's leader, which had not heard.
librdkafka takes that answer to a request for offsets as final, and falls back on `auto.offset.reset`. So a consumer that survived the error could have begun at the end, and missed the topic's past.

**Fix.** Any request that names a topic that its node lacks makes that node read the declarations first: metadata, offsets, fetches, commits and settings. The same script then passed 120 times in 120.
Answering "not the leader" was the other option. It costs the client a retry, and does nothing for commits.

**What stays.** A topic that is deleted and made again under the same name can be served in its old form by another node for that heartbeat, since these versions of the protocol name topics and do not number them.
This is by reading, and was not seen.

**Test.** `NewTopicTest`, for each of the five requests. `Kcat` now reports what the program said.
