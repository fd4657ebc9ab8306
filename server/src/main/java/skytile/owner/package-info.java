/**
 * Works out alerts on the replicas that hold their objects, and asks for them on a stream server's
 * behalf. It lists them, makes their heads for the head log, screens the past, and adds histories.
 */
package skytile.owner;
