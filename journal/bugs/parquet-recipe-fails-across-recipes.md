# parquet-recipe-fails-across-recipes

**Found by** running the manual's recipe on an upgraded survey. It raised `ValueError` at the change of recipe.

**Cause.** The file took the first batch's schema.

**Fix.** It takes the newest schema, from a live stream, and older alerts get nulls.

**Test.** `python/tests/test_upgrade.py`.
