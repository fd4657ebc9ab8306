# guides-first-upload-loses-its-coverage

**Found by** running the manual's commands as printed. The telescope's guide first sent `e1.csv` alone, only to show the options. That saved exposure 1 without coverage for good, and the guide's later `ingest e1.csv e1-coverage.csv` was then a 409.

**Cause.** No test ran that page, nor most of the reference's commands.

**Fix.** The first command sends the coverage too. `test_manual.py` now runs these pages' blocks from their own text, and `ManualCommandsTest` parses every printed command. Nothing else failed.

**Cost.** About two minutes of the Python tests, on two cores.

**Test.** `test_the_telescope_sends_files_by_hand_and_then_by_the_watcher`.
