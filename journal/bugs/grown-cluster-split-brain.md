# One voter on an old folder led alone, and the other two deleted their logs

An independent test of the operator's procedures found it. It is the same bug as
[old-copy-of-first-node-leads-alone](old-copy-of-first-node-leads-alone.md), which has the account and the tests.
