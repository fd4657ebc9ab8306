package skytile.serve.topics;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skytile.publish.topic.ValueFormat;
import skytile.save.ledger.Outlook;
import skytile.serve.api.StoredFilter;

/**
 * The topics that a node's settings or a mirror's options ask for. Each is made if it is missing.
 *
 * @param from where those begin
 * @param handover where they begin instead, in a survey that published to brokers before release 5.
 *     {@code alerts} is then made too, so that its offsets lie above all that the brokers gave out
 */
public record TopicSettings(
    List<ConfiguredTopic> filtered, int partitions, long from, Optional<Long> handover) {
  Map<String, DeclaredTopic.Content> contents() {
    Map<String, DeclaredTopic.Content> all = new TreeMap<>();
    filtered.forEach(
        it -> all.put(it.name(), contentOf(StoredFilter.of(Optional.of(it.condition())))));
    if (handover.isPresent() || from != 1 || partitions != DeclaredTopic.USUAL_PARTITIONS) {
      all.put(TopicList.ALERTS, contentOf(StoredFilter.NONE));
    }
    return all;
  }

  /** No publisher can have got past the last exposure, so a later hand-over is a mistake. */
  DeclaredTopic make(String name, DeclaredTopic.Content content, Outlook outlook) {
    long first = handover.map(it -> Math.min(it, outlook.lastSaved() + 1)).orElse(from);
    return new DeclaredTopic(
        Optional.empty(), content, DeclaredTopic.originOf(name, first, outlook), 0);
  }

  private DeclaredTopic.Content contentOf(StoredFilter filter) {
    return new DeclaredTopic.Content(partitions, ValueFormat.AVRO, true, filter);
  }
}
