/**
 * Reads across a shard's layers: the sums that association needs, light curves, pages for a copy,
 * the scrub, and the warming of a field.
 */
package skytile.store.read;
