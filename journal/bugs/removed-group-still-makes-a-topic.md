# A token that was taken back still made a topic

**Found by** an independent test of the operator's tools, as `operators/removed-group-still-makes-a-topic`.

**How it showed.** A request whose watchlist came after `group remove` or `group token` got a 201.

**Cause.** The token was checked only before the body was read.

**Fix.** It is checked against the ledger once the body is in, and again in the declarations as they stand just after the topic's own. A topic that came too late is removed. `DELETE` checks against the ledger too.

**Cost.** A node that is killed between those two entries leaves the topic, which a second `group remove` deletes.

**Test.** `TopicsEndToEndTest.aTokenThatIsTakenBackWhileTheBodyComesMakesNoTopic`.
