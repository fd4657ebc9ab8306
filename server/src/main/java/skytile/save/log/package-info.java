/**
 * What the logic needs of a replicated log, so that the simulation can put a model in its place.
 */
package skytile.save.log;
