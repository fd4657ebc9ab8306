# A topic that began at the next exposure lacked new exposures after a fork

`topic-misses-new-exposures-after-a-fork`. **Found by** an independent test of the operator's tools.

**How it showed.** A topic was made after exposure 6, and `go-on` cut the survey after 2. The 460 alerts of the new 3 to 6 never came.

**Cause.** The topic stored its start as an id, which the fork gave to a later exposure.

**Fix.** A fork before a topic's start moves the start to the fork. Such a topic has lost all its ranks, so none that stands changes. That holds for a handover too, but not for a start that its maker put beyond the next exposure, nor at a fork of 5.0.0, whose offsets are in use.

A topic with a `fromMjd` that no exposure had reached began at once. It now stores that time, and begins with the first alert that reaches it.

**Cost.** A topic may get lost exposures that are sent again, though it had begun after them. Its declaration has more fields.

**Test.** `TopicOffsetsModelTest` holds each topic to all that was saved after it was made. `KafkaConsumersTest.aTopicFromATimeThatIsYetToComeBeginsWithTheExposureThatReachesIt`.
