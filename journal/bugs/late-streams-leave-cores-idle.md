# Late streams are slow while cores are idle

**Open. Found by** [the second night among two billion objects](../two-billion-objects.md#the-hard-cases), in one run at forty times the real pace.

**How it showed.** The host took half of one machine's cores, and its two whole streams fell behind. Others followed while three machines joined and the leader was lost. 31 of 300 subscribers waited over a minute, and the worst 415 s. Every answer was right.
Once behind, a stream got 28,000 alerts a second even after the night had ended, where it had kept up with 51,000. A third of the cores were idle.

**The cause is unknown.** Idle cores set it apart from [the overload of busy nodes](overload-lowers-the-rate.md). The run took no profile, and its build came before [blocks for late readers](../blocks-for-late-readers.md) and [the deeper queue of chunks](../keeping-pace.md).
So first see whether today's code still shows it. Then time one late whole stream beside a live one, with a round trip of 2 ms, and count what its chunks wait for.

**Test.** None yet.
