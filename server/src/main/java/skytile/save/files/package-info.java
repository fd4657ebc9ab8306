/**
 * Exposure files on this node's disk and on their way between nodes. It gathers receipts, and
 * leaves counting them to the ledger.
 */
package skytile.save.files;
