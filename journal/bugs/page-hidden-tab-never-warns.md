# page-hidden-tab-never-warns

**Found by** an independent test of the page in a real browser. The title of a hidden tab never changed.

**Cause.** A hidden tab did not ask for the status.

**Fix.** It asks for the status, and for nothing else.

**Cost.** One request a second from each hidden tab.

**Tests.** In `WebPageClaimsTest`: `aHiddenTabWarnsInItsTitle`.
