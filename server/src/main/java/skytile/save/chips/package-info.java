/**
 * Exposures that come chip by chip. The leader gathers their chips in memory until they are whole
 * or their deadline has passed, and then saves them as any upload is saved. It also knows which
 * exposures wait, and for what. Nothing here needs to survive, since no chip is acknowledged before
 * its exposure is saved.
 */
package skytile.save.chips;
