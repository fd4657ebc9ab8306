package skytile.save.raft;

import skytile.cluster.Peers;

/** What outlives each {@link Session}. */
record SessionContext(
    LogSettings settings,
    Peers peers,
    LogFolder folder,
    HighWaterFile highWater,
    Roster roster,
    Deference deference,
    Forbearance forbearance,
    ListenerCalls listenerCalls) {}
