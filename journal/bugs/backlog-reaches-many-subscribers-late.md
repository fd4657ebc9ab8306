# A backlog takes about a minute to reach 300 subscribers

**Improved, and still open.** Every alert was right. With [the rear](../the-rear.md#nine-machines), nine such machines take 40 s at a mean history of over 60, where 5.0.0 took 54 s. The aim is 30 s.

**Found by** an independent run of 5.0.0 on eight and nine machines of four cores, once. A backlog of 60 exposures took 62 s with no fault, and one of 40 took 53 s with the leader paused. All was published within 5 s, so the time is in delivery.

**One cause is measured.** For a crowded exposure to 300 subscribers, each node built every alert nearly twice, where 4.1 built it once. `RecoveryTest` guards that.

**Beside it,** two bugs that were closed have shown again on 5.0.0. [Late filters](late-streams-leave-cores-idle.md) stayed 400 to 800 s behind beside idle cores, and [a chain of far mirrors](far-mirror-falls-behind.md) waited 118 and 136 s, where 4.1 took 16 to 19. The mirrors have been mended since. No test shows the other two yet.
