/** Adds and removes catalogues, and keeps their files on every node, mirror and backup. */
package skytile.serve.catalogs;
