/**
 * Answers Kafka's consumers. It owns the connections, their limits and the protocol's messages, and
 * takes offsets and alerts from {@code publish.topic}. journal/kafka-front.md has the design.
 */
package skytile.serve.kafka;
