/**
 * Runs Kafka's own coordinator of consumer groups on one node at a time. It owns the way from that
 * coordinator to the stored state, and the bounds on what one login may add to it.
 */
package skytile.serve.coordinator;
