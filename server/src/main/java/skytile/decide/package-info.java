/**
 * The leader's side of deciding: it forms batches, gives each to a node that matches it, and logs
 * the decisions in order. {@link skytile.decide.Resolver} is the way in.
 */
package skytile.decide;
