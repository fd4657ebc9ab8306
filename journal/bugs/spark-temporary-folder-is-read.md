# A job's uncommitted files were saved

**Found** by a reading of the code, and then shown with a folder laid out as Spark does: 150 alerts came of 100 rows.

**Cause.** Hadoop hides a folder with an underscore, which `Listing` did not know.

**Fix.** `_temporary` and the like are unfinished, whatever they hold, and refuse their folder. Leaving them out, as Arrow does, would save
the committed half of a job that is still running.

**A wrong turn.** We first searched every hidden folder to any depth for tables. That would refuse a folder for the CSV files in its
`.venv`.

**Test.** `FilesTest.whatAJobHasNotCommittedRefusesItsFolder`.
