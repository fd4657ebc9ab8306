# tap-job-result-moves

**Found by** an independent reading of the journal. Two fetches of one finished TAP job could give different rows, and different columns.

**Cause.** A job held only its query, which was answered anew, as of the newest exposure, at each fetch.

**Fix.** Running a job fixes its exposure, the digest there, and the number of declared columns, as the first page of `/v1/objects` does. Keeping the result itself would have cost memory for each stranger's job.

**Also.** A change to a job was read, worked out and then stored without a check. A `PHASE=RUN` that raced a `DELETE` brought the job back. A change now replaces only the job that it read, and is otherwise made again.

**Tests.** `FixedAnswersEndToEndTest.aFinishedJobKeepsItsResult` and `aJobThatIsDeletedAsItIsRunStaysDeleted`.
