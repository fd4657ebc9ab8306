# A mirror that followed 4.1 through a restore kept its old offsets

`rewound-mirror-of-4.1-keeps-its-old-offsets`. **Found by** an independent test of the operator's tools.

**How it showed.** After the rewind its consumer skipped the 337 alerts of the new exposures 4 to 6.

**Cause.** A loss of 4.1 begins no timeline, so the mirror makes its topics anew. But it looked at its topics only when the outlook's mark changed, and that leaves out losses.

**Fix.** It now looks whenever the losses change, also if one takes the place of a forgotten one. While its upstream runs 4.1, it serves no record until it has heard that upstream since its start, and its topics fit those losses.

**Cost.** Such a mirror's consumers wait after its start until an upstream answers.

**Test.** `HeardOutlookTest`, and `MirrorTopicsTest.soDoesALossThatTakesThePlaceOfAForgottenOne`.
