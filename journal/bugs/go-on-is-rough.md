# `go-on` could be carried out twice, or report no majority after it had worked

Independent tests of recovery saw both.

- **Twice.** The command [asked several nodes at once](go-on-refuses-and-goes-on.md). If two operators still do, each voter follows the order with the higher term. [A repeated order](go-on-given-twice.md) had faults of its own.
- **No majority.** From reading, each poll of the status had 2 s, which is also when the client first turns to another node. So if the first
  node was cut off or paused, no other was ever asked. A poll now has 10 s. `GoOnCommandTest.nodesThatCannotServeArePassedOverForTheOrderAndForItsOutcome` covers that.

The third worry, a lost decision of recipe 1, does not arise, as a reading of the code shows. A release holds only its own rule, so it could not work one out again. But only release 1 had that recipe, and it kept decisions in the log itself (`Payload.InLog`). Nothing moves them into a file, so there is no file to lose. A third recipe would have to answer this for recipe 2.
