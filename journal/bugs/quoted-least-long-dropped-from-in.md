# quoted-least-long-dropped-from-in

**Found by** an independent test of streams. `ssObjectId IN ('-9223372036854775808', '0')` passed only the alerts with 0, and `NOT IN` passed those with −2^63. Without quotes, or with `=`, the answer was right.

**Cause.** A literal could not be the least long, which stood for null, so it became a real number. `IN` leaves such members out of its set, which is right only if they are beyond every long.

**Fix.** That of [least-long-is-null](least-long-is-null.md): every long is now a whole number.

**The same mistake elsewhere.** −2^63 − 1 rounds to the double −2^63, and so was *equal* to the least long. A literal below every long now compares as such. ADQL refused any quoted id with a sign.

**Test.** `ExtremeValuesTest.oneValueGivesWhatBigNumbersDo`.
