# python-tables-that-3.0.0-read-now-fail

**Found by** an independent test of [the fix for units](python-units-dropped.md), which caused it. In a dict with an Astropy column, integer names on both sides of 2^63 lost digits, and a column of dates raised.

**Cause.** The plain columns went through NumPy, which chose floats or objects.

**Fix.** A value that NumPy would round or could not store goes as text. The refusal of renamed `itertuples()` stays, and is in the changelog.

**Test.** `test_plain_columns_beside_astropys_keep_their_digits`.
