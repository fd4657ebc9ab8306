# Judging a leader by what it publishes

**The problem.** A leader gave way for a list of known faults. An independent test of partial network faults soon found three more, each of which stopped all alerts while any other voter could have led:
[lost large packets](bugs/leader-that-cannot-match-keeps-the-lead.md), [a slow outward link](bugs/leader-with-slow-outward-link-keeps-the-lead.md) and [replicas that could not call it](bugs/leader-that-hears-no-replica-keeps-the-lead.md).
The opposite mistake is as bad. A hand-over throws away the matching under way, so a rule that fires in a slow cluster [passes the lead round](bugs/site-loss-unexplained-lag.md) and nothing is decided.

| option | verdict |
| --- | --- |
| Make matching a duty | A try fails only after 30 s, and it misses the third fault |
| Probe the links with ballast, and compare with the heir's | It finds only faults of links, and loads a link that may be full |
| Hand over after a fixed time with nothing published | Work that takes longer than that would never end |
| The same, with a patience that learns | Chosen. Only this one was built |

**The rule** (`control.Headway`). While an exposure waits and every shard has a live replica, a leader may publish nothing for 12 s, or for three times as long as a step has lately taken it. That memory halves each minute.
A leader that inherits a stall has four times its length, but at most 30 s more than that length. So the hand-overs for one slow step grow with the logarithm of its time, and the leader that completes it keeps the lead.
It is a duty like the others, so the heir must reach a majority, and a node that gave way rests. A voter that is behind is not tried.

On real processes, each of the three faults now costs 13 or 14 s. We began with a patience of 10 s. That tied with the limit for storing a decision, and `status` then gave the stall in place of its cause.

**Cost.** A step that suddenly takes over 12 s on every node, such as a very cold field, is begun twice, and its alerts come about 13 s later. In the simulation, ten exposures whose matching takes 14 or 28 s anywhere cost one hand-over in all.
Two faulty leaders in a row cost about 55 s.

**What it missed.** A leader that publishes a little at a time, and one that inherits an outage: [both have an entry](bugs/leader-that-trickles-keeps-the-lead.md). The probe that lost above came back for the first.
