/**
 * The replicated log on Apache Ratis: its folder, its calls, its elections and its restarts. It
 * knows nothing of what the entries mean.
 */
package skytile.save.raft;
