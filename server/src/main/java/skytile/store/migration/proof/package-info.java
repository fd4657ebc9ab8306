/**
 * Proves that the shards of release 1, which record no history, hold the log's, by deciding the
 * survey again.
 */
package skytile.store.migration.proof;
