# An object's download lacked a withdrawal that the page showed

`page-download-lacks-a-new-withdrawal`. **Found by** an independent review of the web page.

**How it showed.** Until the next exposure, the CSV said `withdrawn=false` for a point that the page struck out.

**Cause.** A download is a look-up, which is as of the last published exposure. The page adds the newer orders by itself.

**Fix.** The page names the exposures whose withdrawal the downloads lack, just below their links. Marking the file lost: every look-up, export and mirror would have to agree on an order that no exposure dates yet.

**Test.** `WebPageQueriesTest.aRestoreTakesALostWithdrawalOffThePageAndDownloadsAreSaidToLackANewOne`.
