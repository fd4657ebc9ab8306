/** Reads a VOTable as a stream, whether its rows are XML, binary or FITS. */
package skytile.table.votable;
