# `go-on` could be carried out twice, or report no majority after it had worked

Independent tests of recovery saw both.

- **Twice.** The command [asked several nodes at once](go-on-refuses-and-goes-on.md). If two operators still do, each voter follows the order with the higher term.
- **No majority.** From reading, each poll of the status had 2 s, which is also when the client first turns to another node. So if the first
  node was cut off or paused, no other was ever asked. A poll now has 10 s. `GoOnCommandTest.nodesThatCannotServeArePassedOverForTheOrderAndForItsOutcome` covers that.

A lost decision of an earlier recipe still cannot be worked out again, since a release holds only its own rule.
