/**
 * Any node's way to the ledger: saving, heartbeats, quorum reads, the news of decided exposures and
 * their slices. {@link skytile.save.access.ClusterLedger} is the way in.
 */
package skytile.save.access;
