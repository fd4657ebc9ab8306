# One topic's wait held up all the others

**Found by** an audit of the tests, which paired only the reasons for a halt. Pairing them with the reasons for a wait showed the rest.

| what happened | now |
| --- | --- |
| A topic that seemed short stopped all, for 10 s or for as long as a broker told an old end. Another topic's halt could not end meanwhile | It is set aside, like a refused one |
| A topic with too few brokers in sync stalled the shared producer. An independent test read this in the code, and the next row too | It is set aside, if another can go on |
| A topic that refused a record's time ended the writer at every try | It halts alone |
| All topics shared one doubt, so beside a short topic that was refused, the next was believed at once | Each has its own 10 s |
| A wait hid other reasons from the status. With every topic refused, only one reason was named | `kafka.problem` names each |
| The retry of a refused topic with no position of this release asked all nodes for their copies. With a silent node that stopped every topic for 1 s in 3 | It asks in the background, for the next try |

A writer used to end so that new clients would escape a broker that is cut off. That is not needed: `EndProbe` tests each short end with new clients anyway.

**Cost.** A short topic is tried every 2 s, where it was tried every 0.2 s.

**What stays.** All topics share one producer, so a silent broker holds up all until its controller has given it up.

**Tests.** `HaltPairsTest`. `PastTest.aLossBehindAChangeOfFilterUnderRelease4HaltsThatTopicAndNoOther` expected the whole take-over to fail in the doubt. It now expects that topic to be set aside and the state to be `waiting`.
