/**
 * The replicated state of Kafka's consumer groups. It owns the form in which their members and
 * committed offsets are stored, and the fence against a deposed coordinator.
 */
package skytile.save.consumers;
