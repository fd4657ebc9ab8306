/** The map of members and shards, and calls between nodes: whom to ask, and when to ask another. */
package skytile.cluster;
