/** Queries on objects: the serving node's search, and the owners' scans of their tables. */
package skytile.publish.objects;
