# The guide's Kafka consumer skipped an alert at each start while one node was down

An independent test of the manual's recipes found it. [kafka-guide-consumer-skips-an-alert](kafka-guide-consumer-skips-an-alert.md) has the same cause, the fix and the test.
