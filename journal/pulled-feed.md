# The pulled feed

## The problem

A far mirror's median wait was 1.2 s, but one crowded exposure in eight took 4.5 s longer. The feed was pushed in eight stripes from one node, with a
heartbeat on each every 100 ms, so the slowest stripe set the wait. A frozen upstream cost 3.3 s.
