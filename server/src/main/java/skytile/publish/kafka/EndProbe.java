package skytile.publish.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * Tests a broker's word that a partition is short, by asking for the record that should end it. A
 * broker that has lost the partition without knowing it tells an old end.
 */
record EndProbe(KafkaSettings settings) {
  private static final Duration LIMIT = Duration.ofMillis(KafkaSettings.CALL_MILLIS);

  /** The ends as they were told, but for those that a reading has shown to be old. */
  List<ToldEnd> corrected(String topic, List<Long> known, List<ToldEnd> told) {
    List<ToldEnd> ends = new ArrayList<>(told);
    for (int i = 0; i < known.size(); i++) {
      ToldEnd end = told.get(i);
      if (end.offset() < known.get(i)) {
        long offset = endIfAtLeast(new TopicPartition(topic, i), known.get(i)).orElse(end.offset());
        ends.set(i, new ToldEnd(offset, end.epoch()));
      }
    }
    return ends;
  }

  /**
   * A fetch at a partition's very end gets neither a record nor an error. So there are two, of
   * which one must get either.
   */
  private OptionalLong endIfAtLeast(TopicPartition partition, long known) {
    try (LogReader past = new LogReader(settings.probeConsumer(), LIMIT, () -> {});
        LogReader last = new LogReader(settings.probeConsumer(), LIMIT, past::poll)) {
      past.seek(partition, known);
      last.seek(partition, known - 1);
      var _ = last.nextBefore(known);
      return OptionalLong.of(last.end());
    } catch (OffsetOutOfRangeException _) {
      return OptionalLong.empty();
    }
  }
}
