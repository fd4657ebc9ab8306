/**
 * An exposure as values: its rows, coverage, decision and slices, their files, and the hashes that
 * name them.
 */
package skytile.exposure;
