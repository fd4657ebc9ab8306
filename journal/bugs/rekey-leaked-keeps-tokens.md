# rekey-leaked-keeps-tokens

**Found by** following the guide for a leaked key. The old tokens still worked.

**Cause.** The guide said that `rekey leaked` replaces them. The command only printed that they should be.

**Fix.** It replaces both first, since a node's folder holds them beside its key.

**Cost.** The telescope gets 401 until it has the new token.

**Test.** `RekeyingTest.afterALeakNoEarlierTokenIsAccepted`.
