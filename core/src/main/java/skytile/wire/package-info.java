/**
 * Encodes records as checksummed CBOR with named fields, for messages, log entries and small files.
 */
package skytile.wire;
