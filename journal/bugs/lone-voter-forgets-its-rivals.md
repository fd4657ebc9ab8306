# lone-voter-forgets-its-rivals

**Found by** one failure of `RivalHistoriesTest` in a full run on a busy machine: a node that had reported two histories still counted as the leader. We did not repeat it. Reading found two ways to it, and both are closed.

- The report was set just before the node's other parts were told that the lead had ended. Now they are told first.
- A lone voter that heard of its rivals while it led stopped, and asked them again. Only that second answer was recorded. If they were silent just then, it led alone again. Now the first is recorded too.

**Test.** `RivalHistoriesTest.aLoneVoterThatHasHeardOfItsRivalsOnceNeverLeadsAgain` shows the second.
