/** Describes a cluster or a mirror in a folder, and starts, stops and changes its processes. */
package skytile.deployment;
