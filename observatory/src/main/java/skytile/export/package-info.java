/** Writes a survey out as Parquet or HATS. */
package skytile.export;
