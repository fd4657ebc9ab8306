/**
 * Takes a stream's alerts to its socket: cuts them into blocks, renders those in the stream's
 * format, adds progress, and bounds what waits unsent.
 */
package skytile.publish.send;
