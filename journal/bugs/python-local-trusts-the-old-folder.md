# python-local-trusts-the-old-folder

**Found by** reading Python beside the Java client. A copied cluster's folder was reached with the authority of its old place.

**Cause.** `cluster.json` names `ca.pem` by its whole path.

**Fix.** `Client.local` uses the folder's own, as Java does.

**Test.** `python/tests/test_guesses.py`.
