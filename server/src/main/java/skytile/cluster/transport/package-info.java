/** Carries the calls between nodes over TLS, with a connection for each class of work. */
package skytile.cluster.transport;
