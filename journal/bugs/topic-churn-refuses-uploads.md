# A group that made and deleted topics stopped the telescope's uploads

**Found by** an independent test of limits, as `topic-churn-refuses-uploads`. A crowded exposure was refused 62 times in 76 s.

**Cause.** An upload named the mark of all declarations, and was read again whenever that had changed. Only the camera and the units bear on it.

**Fix.** It also names a mark of the standing declarations without groups and topics, and the leader goes by that. Forgotten changes are left out of it too, since a subscriber's churn decides what is forgotten. A refusal of the file itself is likewise no longer put off by such a change.
A leader of 5.0.0 skips the new field, and behaves as before.

**Test.** `SurveyDeclarationsTest.onlyWhatBearsOnAnUploadMakesItStartAgain`.
