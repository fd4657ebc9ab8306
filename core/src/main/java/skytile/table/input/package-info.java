/**
 * What callers read a file or a body with: as an exposure, as coverage, as a watchlist or as object
 * ids. It picks the reader of the format. It also writes the Avro that our own senders upload.
 */
package skytile.table.input;
