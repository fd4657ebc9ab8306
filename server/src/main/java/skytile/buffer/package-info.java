/**
 * Memory outside the heap, in counted slabs, and the alerts and byte ranges that lie in it. Sockets
 * send from there.
 */
package skytile.buffer;
