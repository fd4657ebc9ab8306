# TAP keeps its word

The service declared ADQL 2.1, but refused `ROUND`, `COS` and `MIN`. Its errors quoted the translation, which the user never wrote, and its list of jobs was always empty.

## Functions

They are terms of the one evaluator, since the table's owners run conditions and orders. Only questions of objects have them: a stream's filter must mean the same on a member of 4.1.

- A survey may already have a column called `floor` or `log`. So a word is a function only before a parenthesis, and no name becomes reserved.
- Real numbers are rounded as they are printed. Scaling by a power of ten is quicker, but cuts 0.29 to 0.28.
- `RAND` is a hash of its seed and the object. A long answer takes several scans, and behind a proxy CSV is made twice, so true chance would repeat or lose rows.

## Aggregates

| option | verdict |
| --- | --- |
| a new request, by which owners add up their rows | The quickest, but it needs a feature level and a second path beside the scan. Not built |
| bring every row to the node that was asked | Simple, but the `MAX` of a survey would move the survey |
| `COUNT` is a count, `MIN` and `MAX` are the first row of an order, and only sums bring rows | **Chosen.** Sums are refused past 10 million rows |

In `MAX(ra) - MIN(ra)` the values are written into the translation as constants, so there is still one evaluator. Groups, joins, subqueries and `DISTINCT` remain refused by name, and the capabilities say so.

## Errors

A map from each character of the translation to the query would have touched every rule. Instead, after a failure, the query's parts are compiled alone, the shortest first, and the first with the same problem is quoted. That costs a sound query nothing.

## Whose jobs are listed

A job's id opens its query, and we have no accounts.

| owner | verdict |
| --- | --- |
| the address | All users of an institute's gateway would read each other's queries. With CORS, so would any page that they visit |
| a cookie | Private, and pyvo keeps it. But astroquery keeps none, and builds every URL from the listed id, so it can hold no secret |
| a cookie; and the address, only for jobs that astroquery made | **Chosen.** Such a job's document leaves out its query, and a request that names an `Origin` is not shown it. Its result and its error stay open to that address, as the manual says |
