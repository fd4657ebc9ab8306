/**
 * Parses a subscriber's condition, region or watchlist, and runs many of them on the same heads at
 * once.
 */
package skytile.filter;
