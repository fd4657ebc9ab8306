/**
 * A run's file and the tree of checksummed nodes that finds a value in it, with the caches of that
 * tree's upper levels. No byte leaves here before its checksum has passed.
 */
package skytile.store.index;
