/**
 * A stream server's spool: objects' histories in the form that is sent, in memory and then in
 * files, so that an alert costs about the same whoever reads it and whenever. It is derived, and
 * lasts no longer than its process.
 */
package skytile.spool;
