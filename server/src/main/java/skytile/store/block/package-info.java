/**
 * The packed form of detections and visits, and the loops that unpack it. It knows nothing of
 * files.
 */
package skytile.store.block;
