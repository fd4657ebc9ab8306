/**
 * Reads a flat Parquet file page by page, with the units that Arrow, Astropy or a VOTable put in
 * its metadata.
 */
package skytile.table.parquet;
