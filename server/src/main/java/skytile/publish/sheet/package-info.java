/**
 * Gives the sheet at a position: some thousands of consecutive alerts' keys and heads. It chooses
 * how exposures are listed, loaded and screened, and knows no single stream.
 */
package skytile.publish.sheet;
