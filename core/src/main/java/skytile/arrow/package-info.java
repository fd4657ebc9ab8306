/** Writes tables for readers: alerts and light curves as Arrow, and results as CSV or Parquet. */
package skytile.arrow;
