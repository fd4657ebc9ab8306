# A refused mirror is restarted for ever

**Found by** starting `skytile mirror` on a folder that had been promoted. It exited with 1, so systemd tried again every few seconds.

**Cause.** Only refusals on the mirror's own threads reached the handler that exits with 78. One that came while the command opened its folder or its port went to the command line's handler.

**Fix.** Every refusal from the opening of the folder on exits with 78, as a node's does. That includes a folder of something else, or of a later release.

**Tests.** `PromotionGuideEndToEndTest` and `MirrorEndToEndTest.itRefusesAFolderThatHoldsSomethingElse`.
