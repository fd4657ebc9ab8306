/** The cluster's own certificates, and the TLS that uses them. */
package skytile.cluster.security;
