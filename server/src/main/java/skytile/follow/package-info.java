/**
 * Joins the parts that a node and a mirror both run: replicas that follow the decisions, owners and
 * streams.
 */
package skytile.follow;
