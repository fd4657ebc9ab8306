/**
 * Turns rows of a sheet into the bytes that are sent, from memory, the spool or the store, and
 * reads long histories a page at a time.
 */
package skytile.publish.chunk;
