package skytile.raft;

import skytile.cluster.Peers;

/** What outlives each {@link Session}. */
record Parts(LogSettings settings, Peers peers, LogFolder folder, HighWater highWater, Feed feed) {}
