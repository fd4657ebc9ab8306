/** Checks what a cluster delivered against what was sent. It shares no code with the server. */
package skytile.verify;
