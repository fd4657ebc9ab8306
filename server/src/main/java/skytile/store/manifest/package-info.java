/**
 * Which files make up each shard, and when one may be deleted. All that a crash can find is decided
 * here, and docs/internals/storage.md says why it is safe.
 */
package skytile.store.manifest;
