# A stream from before a declaration kept live histories cold

**What happened.** An object has one hot history, of one layout. A live alert that found one with fewer columns dropped it, and left its place empty.
A stream that had not yet reached the declaration filled the place again, and the next live alert dropped that. So for as long as such a stream ran,
every live alert of a stare decoded its whole history. No byte was wrong, and no release had this. It was found by reading.

**The fix.** The alert that drops an outdated history also takes its place.

**The test** is `HotHistoriesTest.aStreamFromBeforeADeclarationDoesNotKeepLiveHistoriesOut`.
