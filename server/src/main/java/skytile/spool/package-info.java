/**
 * A stream server's spool: objects' histories in the form that is sent, so that a reader who is
 * late has an alert for one short read. It is derived, and lasts no longer than its process.
 */
package skytile.spool;
