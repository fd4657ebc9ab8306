# A mirror's long answers did not name their exposure

**Found by** an independent test of caches and mirrors.

**How it showed.** A light curve of 4,200 detections came as CSV without `Skytile-As-Of`.

**Cause.** Only answers that are made whole got the header. Long ones are written as they are made.

**Fix.** Those get it too, unless their route has set it.

**Cost.** None.

**Test.** `MirrorBehindEndToEndTest.anAnswerThatIsWrittenAsItIsMadeNamesItsExposure`.
