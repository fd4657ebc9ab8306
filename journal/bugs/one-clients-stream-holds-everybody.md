# One client's own queue became the node's rear

**Found by** an independent test of [the rear](../the-rear.md) at full size, before its release. No alert was wrong.

**How it showed.** One address read a live stream, and reread the last exposure on 1,000 more connections. All other subscribers of a node of four cores then waited 8 to over 100 s for a crowded exposure. On 5.0.0 they waited under 8 s.

**Cause.** Threads and reads are shared by client, so that client's live stream got a thousandth of one share. It was waiting for the node, and so was the rear, and everybody had its pace.

| option | verdict, by reasoning |
| --- | --- |
| Count the wait behind a client's own streams as the reader's | A broker's twenty parts also wait behind each other, and a late node would lose its rear |
| Let no client with many streams be the rear | The same, for a crowd behind one address |
| Let go when the rear is many times slower than the building | It needs no cause, but any safe ratio still lets a stranger cost half a minute |
| **Serve whoever may be waited for apart from their client's other streams** | Chosen. The streams in that second share are themselves held to the horizon, so they cannot flood it |

**Result.** With the tester's script the others waited 6.5 to 20 s in six exposures, on cores that another job shared. Its control, in which that client cannot be the rear, had waited 4 to 14.5 s.

**Cost.** A client that both keeps up and reads the past gets two shares. Filters still wait with the whole streams, whose sockets compete with every connection; on 5.0.0 they waited under 4.2 s.

**Test.** `RecoveryTest.aClientsOtherStreamsDoNotSlowTheOneThatOthersWaitFor`. The others wait 8.4 times as long without the fix, and 2.6 times with it. With whole rereaders that model showed no clear difference, so it has only light ones.
