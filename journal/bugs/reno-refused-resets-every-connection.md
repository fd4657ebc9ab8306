# reno-refused-resets-every-connection

**Found by** an independent test with a stand-in for a kernel that does not allow reno. Every connection from the same machine was reset.

**Cause.** Choosing reno for a local client only saves time, yet its failure failed the connection.

**Fix.** The connection keeps the system's choice.

**Test.** `SocketsTest.aKernelThatRefusesTheChoiceStillServes`.
