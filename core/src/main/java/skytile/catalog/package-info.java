/** Catalogues of the sky: their files, which are named by hash, and the search for a row. */
package skytile.catalog;
