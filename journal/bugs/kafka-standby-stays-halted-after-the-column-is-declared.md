# A standby stayed halted after its filter's column was declared

**Found by** an independent test of Kafka. A mirror had taken the topics, and both were complete, but the cluster said `halted`.

**Cause.** The mistake was cleared only when the topic's stream was opened, which a standby never does.

**Fix.** Every writer tries each topic's filter until it is usable, whoever has the topic. Clearing the mistake on standing by lost, since the standby would then hide why the topic is behind.

**Cost.** A standby reads the columns once a second while one is missing.

**Test.** `UndeclaredColumnEndToEndTest`.
