/** Which exposures saw a position, and how deep. That gives an object its upper limits. */
package skytile.coverage;
