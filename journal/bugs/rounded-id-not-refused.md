# rounded-id-not-refused

**Found by** an independent test of the manual's claims. Ids such as `2.67420E+14` got a table with no rows.

**Cause.** A real number was refused only past 2^53. In a small part of the sky ids are below that, and a spreadsheet rounds them all the same.

**Fix.** An object's id that is stored as a real number is refused whatever its size.

**Cost.** `267420123456789.0` is refused too, though it may be exact. The same table was already refused for nearly all of the sky.

**Test.** `HostileTablesTest.anIdThatWasAFloatIsRefusedHoweverSmall`.
