/**
 * A whole copy of a survey that pulls the feed, checks what it gets, and serves readers as a node
 * does.
 */
package skytile.mirror;
