# A mirror that had lost its tail followed another history in silence

**Found by** an independent test of restores, once. It repeats if the mirror is killed before its shards are flushed.

**How it showed.** A mirror held exposures 1 to 6, lost `register/tail`, and took a restored cluster's other exposure 3. It should have stopped with status 78.

**Cause.** Without the tail, only the shards' manifests spoke for the old history, and those can be ten minutes old. The exposure files in between were not asked.

**Fix.** A decision file's name holds its exposure's id and digest. While a lost tail has not come back, the mirror stops at an exposure that those names contradict, and a rewind counts them as evidence.
A rewind renames the files that it gives up, so that they raise no alarm later. They are pruned like the rest.

**Cost.** A mirror that 3.0.0 rewound may still have such files. If it then loses its tail, it can stop for nothing, and needs `--rewind` once.

**Test.** `RewindTest.aMirrorWithoutItsTailStopsAtAHistoryThatItsFilesContradict`, and `aMirrorWithoutItsTailFollowsTheHistoryOfItsFiles` for the sound case.
