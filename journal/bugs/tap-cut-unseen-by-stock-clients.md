# tap-cut-unseen-by-stock-clients

**Found by** running the manual's STILTS command on 100,500 objects. It wrote 100,000 rows, and said nothing.

**Cause.** We cut at a default limit and marked the overflow, as the standard asks. STILTS passes over that mark.

**Fix.** There is one limit, of a million rows, and an answer that it would cut is refused in every format. A job is counted when it runs, so that the refusal is the job's error.

**Also.** astroquery's `launch_job` puts `TOP 2000` into a query that has no `TOP`, and does not say so. Its requests have `tapclient`, and its insertion leaves two blanks before `TOP`. Such a `TOP` counts as our limit, and not as the user's. If astroquery changes that spelling, its cut is silent again.

**Tests.** `test_stock_clients_get_all_of_a_long_answer` and `test_a_top_that_astroquery_adds_cuts_nothing_in_silence`, in `test_queries.py`.
