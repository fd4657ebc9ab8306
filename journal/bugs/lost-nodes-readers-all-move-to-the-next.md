# A lost node's readers all moved to the next

`lost-nodes-readers-all-move-to-the-next`. **Found by** [a run on many machines](../two-billion-objects.md). One node took all the readers of a dead one, and fell behind. In [later runs](../figures-of-release-5.md), 1,500 attempts to resume were refused after each death.

**Cause.** Both clients, and both kinds of subscriber in the benchmarks, went to the next node of their list. Readers mostly share one list.

**Fix.** At the first of a row of failures, a reader draws a new order of the other nodes (`NodeOrder`, `node_order.py`). The clients then ask up to eight of them whether they are fit, 20 ms apart, and go to the first that says yes (`NodeRace`).
Among equals that is the first drawn. A far, busy or dead node is overtaken. Later failures follow the drawn order, so a round still tries every node.

| option | why not |
| --- | --- |
| A plain draw | A subscriber who listed its own site first would mostly go to a far one, and stay there |
| Trust the list's order | It does not say where a site ends, and `listen` and Python start anywhere in it |
| Ask all at once | The quickest would take everybody, and 1,500 readers would make 12,000 connections just as a node is lost |
| Draw among all others each time | Two near nodes that trickle would keep a reader for ever. So those that it has left in the last two minutes come last, and are not asked |
| Draw once, at the start | Of three nodes, those readers who have moved once share their next node again |

A part still starts on its best node. It has no second best, since a shard's other replicas are scattered.
Mirrors already drew their upstreams, and the web page talks only to the node that served it. The Java client's uploads and look-ups keep the list's order, which puts the leader's site first.

**Cost.** A move takes one more request, or up to eight where nodes are far or busy. If none answers, it takes 0.3 s longer. The benchmarks' subscribers draw, and ask nobody.

**Tests.** `LostNodeTest` and `test_node_order.py`. The first replaces the expected failure of that name, whose case it has with one node more.
Two cases of `ClientTest` gave three nodes their parts by their place in the list. They now get them in the order in which they are reached.
