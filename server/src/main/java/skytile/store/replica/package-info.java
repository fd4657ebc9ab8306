/**
 * This node's replicas of shards: it keeps them up with the log, proved, flushed and mended. {@link
 * skytile.store.replica.Shards} is the only way to read them.
 */
package skytile.store.replica;
