# One silent broker of three can hold a take-over past the minute

**Open.** No fix has been tried. **Found by** an independent test of [the shorter take-over](kafka-far-take-over-outlasts-leaders.md#the-attempt). Nothing was lost or repeated in the runs that were checked.

**How it shows.** The leader is killed, and the broker that leads `skytile-positions` is paused. The brokers had new leaders after 8 to 14 s. These are the seconds until the next exposure was whole in Kafka, on a busy machine.

| paused | before that change: median; trials over 60 s | after it, with the window that was taken back |
| --- | --- | --- |
| just after the new leader's first write | 31; 3 of 25, up to 65 | 28; 4 of 25, up to 101 |
| with the kill | 27; none of 18 | 25; 1 of 16, at 62 |
| long before | 14; none of 9 | 11; none of 10 |

The worst cases look longer after the change, but the trials are too few to say. Some were left out since the test's disk filled, among them 78 and 80 s on the new code.

**Cause.** Each try makes new clients from all the addresses in the settings, and fails if one of the first picks the silent broker. That should cost 5 s, but often costs 15, since closing the positions' producer waits for its attempt to connect.
Meanwhile `BrokerReach` hands the lead over, and the next leader begins anew.

To try: close that producer on another thread, and begin at the last broker that answered.

**Test.** `FarBrokersTest.aTryThatMeetsASilentBrokerEndsAtOnce` is expected to fail. Its close takes 15 s.

**Closed** in release 5, with the publisher and its tests. [The nodes answer consumers themselves](../kafka-front.md), so there is no copy on a broker to take over, check or mend.
