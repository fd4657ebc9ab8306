# One oversized alert halted topics that do not select it

**Found by** an independent test with a pile-up of detections on one point.

**How it showed.** A filtered topic stood still for as long as `alerts` was refused.

**Cause.** All topics shared one attempt, which any refusal ended.

**Fix.** An alert that failed already goes alone, after a checkpoint. If it is then too large, only its topic is held, and the others get a new producer. A new attempt tries the held
topic again once 2 s have passed and the others are up to date, so that its retries cannot starve them. Comparing the size with the topic's limit beforehand would be wrong under compression.

**Cost.** While a topic is held, the others wait for a take-over every 2 s.

**Test.** `KafkaEndToEndTest.aRefusedAlertHaltsKafkaAloneUntilTheTopicTakesItsMegabytes`.
