package skytile.publish.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.UUID;
import skytile.filter.Filter;
import skytile.owner.StreamPart;
import skytile.publish.offsets.TopicOrigin;
import skytile.publish.pull.WantedAlerts;

/**
 * What a topic holds. It never changes.
 *
 * @param history false for light alerts
 */
public record TopicDefinition(
    String name,
    int partitions,
    TopicOrigin origin,
    Optional<Filter> filter,
    boolean history,
    ValueFormat format) {
  /** The topic that every survey has. */
  public static final TopicDefinition ALERTS =
      new TopicDefinition(
          "alerts", 8, TopicOrigin.FOUNDING, Optional.empty(), true, ValueFormat.AVRO);

  public UUID id() {
    return idOf(name, origin);
  }

  /** As in {@link ServedTopic#id}. */
  public static UUID idOf(String name, TopicOrigin origin) {
    String identity = name + " " + origin.madeMillis() + " " + origin.madeIn().orElse(0);
    return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8));
  }

  WantedAlerts alertsOf(int partition) {
    return new WantedAlerts(filter, new StreamPart(partition, partitions), history);
  }
}
