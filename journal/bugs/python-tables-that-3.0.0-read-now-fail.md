# python-tables-that-3.0.0-read-now-fail

**Found by** an independent test of [the fix for units](python-units-dropped.md), which caused it. In a dict with an Astropy column, integer names on both sides of 2^63 lost digits, and a column of dates raised.

**Cause.** The plain columns went through NumPy, which chose floats or objects.

**Fix.** A value that NumPy would round or could not store goes as text. Rows of `itertuples()` with a renamed column are refused only if its value could be the radius or the name that they lack. `radius [deg]` and `g mag` both become `_3`, so nothing tells them apart.

**Tests.** `test_plain_columns_beside_astropys_keep_their_digits` and `test_a_lost_name_matters_only_if_it_may_be_one_that_is_read`.
