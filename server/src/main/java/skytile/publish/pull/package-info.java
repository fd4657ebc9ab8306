/**
 * Gives the alerts of a subscription from a position, or their counts, to a caller that asks when
 * it has room. It is for fronts other than HTTP, and hides how alerts are made.
 */
package skytile.publish.pull;
