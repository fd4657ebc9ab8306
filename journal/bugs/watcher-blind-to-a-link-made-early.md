# watcher-blind-to-a-link-made-early

**Found by** an independent test of senders. The watcher never looked into a link that was made before its folder, so that writer's chips were missing from every exposure.

**Cause.** `ManifestIndex` asked whether a name was a folder only when it first appeared, and took any failure for a no.

**Fix.** A link that leads nowhere, and a name that cannot be examined, stay under watch. A folder that takes the place of a file is found too. What cannot be read holds every deadline.

**Cost.** Each listing examines the files that are not named as tables. A folder that the watcher may not read, other than `lost+found`, must be mended or hidden before a deadline passes.

**Test.** `ManifestIndexTest.aWholeLookFindsWhatANewWatcherWould`; `WayInModelEndToEndTest`.
