# A restored cluster that could not begin gave the wrong advice

An independent test of restoring saw it. With `cluster found` left out on one first voter, the others asked for its "lost data folder". With a first voter's machine gone,
they warned of losing saved exposures.

The guard had no words for a cluster that has never run. It now notices that no node that answers was ever let in, and that the best log is just founded. It then
names the node to found, or says that `go-on` begins without the missing one. Its verdicts are unchanged.

`GuardTest.aNewClusterSaysWhatItsFirstVotersStillNeed` shows both messages.
