# least-long-is-null

**Found by** an independent reading of the manual, which admitted it. A declared `long` of −2^63 was a value in comparisons, but null in arithmetic and functions. So `coalesce(ssObjectId, 0) = 0` passed it, and `ssObjectId & 1 = 0` did not.
A result of exactly −2^63 was null too, in `where`, in `orderBy` and in ADQL's select list.

**Cause.** Whole terms were plain arrays in which that number meant null. Declared columns came later, and got a second term beside the first, which only comparisons consulted.

| option | verdict |
| --- | --- |
| Refuse the value at ingest | It is a usual mark for "none", and exposures with it are saved already |
| Pass the second term through each operator | Each operator would be written twice |
| A mask of nulls for every term | The store's columns use the least long for null, so every read would have to make a mask |
| Each term gives its array and the rows that really hold the least long | **Chosen.** Declared columns had this shape already, and the set is nearly always empty. The second term and its joins are gone |

**What it costs.** A comparison of whole numbers tests for null by a branch, which was not timed by itself.
With its null, a long has one value more than a sort key, so an order by an expression that can reach −2^63 now has two keys, as a plain column had. A bound on each term's bits keeps orders such as `n_g + n_r` at one.
Release 4.0 ranks by one key there, and would take the second for an id. So while both releases share a cluster, such an order can be a 503, and its `next` does not pass from one release to the other.

**Found on the way.** The compiler counted the fields that a term reads, and forgot `altitude` and `hoursVisible`. As a bound of `BETWEEN`, or an argument of `cone`, they were worked out with no alert, and the request failed with a null pointer. A term's form now says whether it is constant.

**Test.** `ExtremeValuesTest` takes every operator and function, over each pair of numeric types and of twelve extreme values, against big numbers. 16 of its 20 cases fail on 4.0.0.
`ComparisonTest` and `PlainWhere` had the old rule written in, and now have the new one.
