/** Fetches the feed's files for a mirror, over several connections and from several upstreams. */
package skytile.mirror.feed;
