# A Kafka consumer that is far behind starves at the limit on replays

`consumer-behind-starves-at-the-replay-limit`. **Found by** an independent test of limits, as a lead: beside 1,500 heavy readers, 20 new consumers got nothing in 100 s.

**How it showed.** One node on three cores had 400 exposures, and 1,500 connections that read them again and again. Ten new consumers under `latest` got their alerts, and ten under `earliest` got nothing. Uploads took 5.5 to 7 s. With only 40 exposures, all twenty were served.

**Cause.** A node holds 64 replays, and whoever has one keeps it until it has caught up. HTTP's next client gets a 503, but Kafka's is told to ask again, and shows no error. Each such attempt, for each partition, also had the control thread read the ledger.

**Fix.** Kafka's connections that find every replay taken stand in line. The next takes the place of one that has had 2 s and has finished an exposure, unless that one's client has fewer replays (`ReplayTurns`). Only its streams end, and it goes on from its offsets in its next turn.
A connection tries one refused partition a second (`Retries`). With turns alone, uploads took 11 to 15 s, and now take 0.1 to 1.4 s.

**What it does not give.** The wait grows with the line. A new consumer under `earliest` had its first alerts after 9 to 14 s beside 300 such readers, and after 108 to 110 s beside 1,500. Replays over HTTP still keep their places.

**Cost.** Only past 64 replays: each turn builds its first alerts anew. A partition that a node has refused for any reason waits a second before its next attempt.

**Tests.** `StreamSlotsTest.consumersThatOutnumberTheReplaysAllHaveTheirTurns`, and `RetriesTest`.
