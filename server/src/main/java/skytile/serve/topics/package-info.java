/**
 * What subscribers declare and are told: groups with their tokens and limits, topics, and notices.
 * It owns their documents in the ledger and their routes, and keeps a node's topics up to date.
 */
package skytile.serve.topics;
