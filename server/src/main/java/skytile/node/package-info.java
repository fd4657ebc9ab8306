/** Gives the logic of a node or a mirror its real disks, sockets and threads, and starts it. */
package skytile.node;
