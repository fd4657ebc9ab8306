/**
 * What logic is handed of its surroundings (threads, the clock, the disk and the network), so that
 * the simulation runs the code that ships. The three kinds of error are here too.
 */
package skytile.world;
