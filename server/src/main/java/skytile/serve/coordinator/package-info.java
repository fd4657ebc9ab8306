/**
 * Runs Kafka's own coordinator of consumer groups on one node at a time. It owns the form in which
 * memberships and committed offsets are stored, and the fence against a deposed coordinator.
 */
package skytile.serve.coordinator;
