# cone-needs-a-new-server

**Found** by asking a cluster of 3.1.0 with the Python package of 4.0, before its release. `cone()` was refused with `unknown parameter 'columns'`. Subscribers often upgrade before the survey does.

**Cause.** A cone now gives whole rows, so `cone()` names its four columns, which the index alone can give. Release 3 refuses every parameter that it does not know.

**Fix.** After just that refusal, the page is asked for without `columns`. That is done for each page, since another node may answer the next, and the rows keep only their four columns.
Never sending `columns` would be simpler, but each cone would then fetch and decode eleven times as many.

**Test.** `test_a_cone_needs_no_server_that_can_choose_columns`.
