# parquet-with-nan-in-pandas-attrs-refused

**Found by** an independent test of [the fix for pandas indexes](pandas-range-index.md), which caused it. A Parquet file whose `attrs` held a NaN was refused.

**Cause.** The note was parsed as strict JSON, and Python writes NaN and Infinity bare.

**Fix.** The parser takes them. A note that is no JSON at all is still refused, since it may declare an index.

**Test.** `PandasIndexTest`.
