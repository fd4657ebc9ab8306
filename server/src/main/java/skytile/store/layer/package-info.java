/**
 * The immutable parts of a shard, which are slices in memory and runs on disk, behind one interface
 * that finds the pieces of a light curve and fetches them.
 */
package skytile.store.layer;
