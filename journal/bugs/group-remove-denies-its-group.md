# `group remove` said that there was no such group

**Found by** a full run of the tests on a starved machine, as `group-remove-denies-its-group`.

**How it showed.** The command removed a group and its topic, and printed that there was none. `TopicsEndToEndTest` was then changed to name one node.

**Cause.** A slow order is also put to the next node, and the command printed the repeat's answer. `topic remove` could fail with a 404 in the same way.

**Fix.** Both commands look first, and report what was there.

**Test.** `RepeatedRemovalTest`. `TopicsEndToEndTest` names all nodes again.
