# A fetch that outlasts its timeout never ends

`fetch-that-outlasts-its-timeout-never-ends`. **Found by** [a check of the promises](../promises-of-release-5.md). A far Java consumer that was behind got 3,806 records, and then none. **It is not fixed.**

**Cause.** A stock client hangs up on an answer that takes longer than its timeout, and asks the same again. The node gives it as long an answer each time.

**Why it is open.** The node would have to remember across connections whose answers were cut, and give those smaller ones. That has not been built. The manual gives settings that avoid it.

**Test**, expected to fail: `KafkaServerTest.aConsumerWhoseLinkCarriesLittleWithinItsTimeoutGetsAnAnswerInTheEnd`. It hangs up eight times, and each answer is 978 kB.
