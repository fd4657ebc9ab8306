/**
 * Matching one batch of exposures on one node: reading the objects near its rows, taking in what
 * earlier batches add to them, and applying the rule. {@link skytile.match.Matcher} is the way in.
 */
package skytile.match;
