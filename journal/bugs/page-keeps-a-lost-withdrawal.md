# The page kept a withdrawal that a restore had lost

`page-keeps-a-lost-withdrawal`. **Found by** an independent review of the web page.

**How it showed.** After a restore that lost a withdrawal and no exposure, an open page went on striking those alerts out, and missed a new withdrawal of that exposure.

**Cause.** The page knew another survey only by one exposure's content, and took an order for new only if its exposure's count of orders rose.

**Fix.** It loads itself anew once any answer, or the status, names another timeline. Within one, it follows every change of the list, and reads a waiting order again when an exposure is saved. Before, it never learned that an order had taken effect, and went on warning that rows still counted it.

**Cost.** Behind a balancer whose servers are on different timelines, it reloads until they agree.

**Test.** `WebPageQueriesTest.aRestoreTakesALostWithdrawalOffThePageAndDownloadsAreSaidToLackANewOne`, in Chromium.
