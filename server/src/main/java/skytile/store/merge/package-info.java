/** Chooses the levels of a shard to merge, and merges them a step at a time. */
package skytile.store.merge;
