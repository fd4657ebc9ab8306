/**
 * The store as the rest of a node sees it: {@link skytile.store.shard.Store} and {@link
 * skytile.store.shard.ShardStore}, the flush of all shards into one file, and both ends of a copy.
 */
package skytile.store.shard;
