# A typing error in `kafka-topics` passes the start

**Found by** comparing with 3.1.0, which refused `snrr > 5` as it read the settings.

**Cause.** A filter may name a survey's own column, which only the ledger knows. So every unknown name passed, and halted its topic once that node led, perhaps weeks later.

**Fix.** In this setting a survey's own column goes in double quotes. Any other unknown name is refused wherever settings are read, with the nearest name. A quoted one that is not declared still halts its topic, which `cluster up`, `status` and the alarm report.

**What lost.** A node could ask the ledger, and exit. But then a restore that lacks the declaration would start no node to declare it on. Refusing only names close to a field's would refuse `ssObjectId`.

**Tests.** `SettingsTest.aMistakeIsExplained`, and `test_own_columns.py`.
