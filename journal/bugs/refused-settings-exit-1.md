# refused-settings-exit-1

**Found by** an independent test of the operators' guide, which promises status 78 for refused settings.

**Cause.** `skytile node` reads the settings before it becomes the node, and there a refusal had the status of any command.

**Fix.** The command declares 78 as its status of failure.

**Test.** `RefusedStartsEndToEndTest.settingsThatAreRefusedEndTheNodeWithTheStatusThatNeedsAPerson`.
