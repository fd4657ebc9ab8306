# own-flux-flips-in-a-rolling-upgrade

**Found by** an independent test of the operator's tools. With one node of three upgraded, whole uploads of `tFlux[uJy]` = 7 were saved as 7 or 7000, by the node that took them, and a repeat on a node of 5.0.0 got a 409. No release had this bug.

**Cause.** [Chips waited for the feature level](chips-saved-in-a-rolling-upgrade-cannot-come-back.md) before they were read in the new way, and whole uploads did not.

**Fix.** Both ask the same question, and read as 5.0 does until every member is upgraded.

**Cost.** Whole uploads keep the misreadings of 5.0 until then.

**Test.** `IngestRouteTest.besideRelease50ANewUploadIsReadAsThatReadsIt`.
