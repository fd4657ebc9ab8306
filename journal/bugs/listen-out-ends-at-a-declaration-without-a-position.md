# listen-out-ends-at-a-declaration-without-a-position

**Found by** an independent test of the clients. An earlier run had left `alerts.avro.1`. `listen --out alerts.avro` began, and at the next declaration ended with an exception, and gave no position.

**Cause.** It checked only the first file's name at the start.

**Fix.** It refuses at the start if any of the names exists. Going on under a free number would have put two runs' files into one series.

**Test.** `ToolsEndToEndTest`.
