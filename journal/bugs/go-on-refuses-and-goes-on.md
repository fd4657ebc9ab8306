# `go-on` printed a refusal while another node carried it out

**Found by** a review of the promises, and then shown by an independent test.

**How it showed.** With one node cut off from its peers, the command printed that node's refusal and exited 1. Another node had given up an exposure meanwhile.

**Cause.** The order was sent like any request that is safe to repeat: to the next node as well after 2 s of silence, and again after 60 s. The first final
answer won, and abandoning a request does not stop it.

**Fix.** `Client.postToOne` asks one node at a time, and waits for its answer. It passes over a node that is down, or that answers 503. If a node takes the
order and then says nothing, the command says that the outcome is open.

**Cost.** A cut-off node that is asked first still refuses, and the operator must name another with `--url`.

**Test.** `GoOnCommandTest.aNodeThatIsSlowToRefuseIsNotOvertakenByOneThatWouldGoOn`.
