/**
 * What every part of the store speaks of: a region of a shard, a place in its light curves, the
 * pace of exposures, and the two ways in which a read fails. Start reading at {@code store.shard}.
 */
package skytile.store;
