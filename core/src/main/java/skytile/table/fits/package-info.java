/** Reads the binary and ASCII tables of a FITS file, with their cards and checksums. */
package skytile.table.fits;
