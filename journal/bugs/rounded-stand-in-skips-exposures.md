# A stand-in that was rounded stood for a later exposure

`rounded-stand-in-skips-exposures`. **Found by** a second reader of two deleted tests, before its release.

**How it showed.** In a topic with the high offsets of 5.0.0, the stand-in for exposure 1,999,986 named another once it had passed through a double. A program that seeks to what `committed` gives could so start many exposures late.

**Cause.** When [the stand-ins moved](stand-in-stops-librdkafkas-commits.md) they came to lie one apart, and the test that a double holds them was deleted with the old class. The property was still needed.

**Fix.** They lie as far apart as doubles do there, and a double's shortest digits count as that double.

**Cost.** In high topics they cover at least 32 times as many offsets, which a forgotten timeline meets only if it forked within some milliseconds of the newest.

**Test.** The seeded `StandInsTest`. The other deleted test is back as well, in `NumberedNoticesTest`, and passes with no change to the code.

**Since then** [the stand-ins have gone](../commits-at-a-fork.md#why-the-stand-ins-lost), and every such group starts at the beginning. `StandInsTest` went with them.
