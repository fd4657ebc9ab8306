/**
 * The register on a node's disk, with a row for every decided exposure, and the index of the sky
 * that those cover.
 */
package skytile.save.register;
