/**
 * Owns the way from a pipeline's files to a cluster: manifests, reading files into exposures,
 * sending them in order, the watcher of a folder, and the receipts that a sender keeps.
 *
 * <p>Nothing here infers from a name whether an exposure is whole or which comes next. A {@link
 * skytile.telescope.ExposureManifest} or the user states both.
 */
package skytile.telescope;
