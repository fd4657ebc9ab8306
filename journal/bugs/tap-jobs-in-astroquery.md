# tap-jobs-in-astroquery

**Found by** mistyping a column in astroquery's `launch_job_async`. It showed only that the job's phase was `ERROR`.

**Cause.** It asks for a failed job's result before its error, and shows that refusal.

**Fix.** The refusal carries the job's mistake. [The list of jobs](../tap-keeps-its-word.md#whose-jobs-are-listed), which was always empty, now works too. astroquery still found it empty until its elements had the prefix `uws:`, which is all that its parser looks for.

**Test.** `test_astroquerys_jobs_are_listed_by_address_without_their_queries`, which makes astroquery's requests without that library.
