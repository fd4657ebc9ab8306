# restore-fills-a-plan

**Found by** an independent test of the operator's commands. `restore --dir` on the plan of a cluster on several machines exited 0, wrote the shards into the plan, and advised `cluster up`, which refuses a plan. `load` shares the code.

**Cause.** `NewNodesOptions` took any cluster's folder for that of a cluster on this machine.

**Fix.** It refuses a plan before it writes anything, and names `--settings`.

**Cost.** A plan can no longer be filled first and copied afterwards, which no guide described.

**Test.** `OperatorMistakesTest.aPlanForSeveralMachinesIsNotFilled`.
