/**
 * Keeps a node's topics counted, and reads a partition from an offset. It owns the join of {@code
 * publish.offsets} with {@code publish.pull}, and knows nothing of Kafka's protocol.
 */
package skytile.publish.topic;
