/**
 * What the leader does unasked: it hears the nodes, raises the watermarks, moves shards and votes,
 * and hands over. {@link skytile.control.Controller} is the way in.
 */
package skytile.control;
