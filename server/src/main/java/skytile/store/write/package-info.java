/**
 * Writes one run, from slices in memory, from other runs or from pages. It owns the order of a
 * run's bytes, and the store's sizes.
 */
package skytile.store.write;
