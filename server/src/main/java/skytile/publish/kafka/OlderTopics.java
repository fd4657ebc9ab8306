package skytile.publish.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import skytile.publish.lookup.Lookups;
import skytile.publish.stream.LongAlert;
import skytile.world.BadInput;
import skytile.world.Unavailable;

/**
 * Tells whose a topic of release 1 is. Its position has no digest, so its alerts must speak: each
 * partition's last one, which holds its object's whole history.
 */
record OlderTopics(KafkaSettings settings, SurveyView survey) {
  private static final Duration CALL = Duration.ofMillis(KafkaSettings.CALL_MILLIS);
  private static final Duration POLL = Duration.ofMillis(20);

  /** False too if the topic has kept no alert to compare. */
  boolean endsWithOurAlerts(String topic, int partitions)
      throws ExecutionException, InterruptedException, IOException {
    boolean hasAny = false;
    try (Consumer<byte[], byte[]> consumer = settings.consumer()) {
      for (int partition = 0; partition < partitions; partition++) {
        Optional<byte[]> last = lastValue(consumer, new TopicPartition(topic, partition));
        if (last.isPresent() && !survey.hasAlert(alertId(last.get()), last.get())) {
          return false;
        }
        hasAny |= last.isPresent();
      }
    } catch (TopicAuthorizationException _) {
      throw new BadInput(
          "the publisher may not check that topic '%s' is this survey's. Allow it Read, until it goes on"
              .formatted(topic));
    }
    return hasAny;
  }

  /** A long history is not read, and is compared by its length. */
  static boolean isRecordOf(Lookups.Alert alert, byte[] value) {
    int frame = TopicSubscriber.FRAME_BYTES;
    byte[] bytes = alert.bytes();
    long length = alert.unread().map(LongAlert::length).orElse((long) bytes.length);
    int shared = alert.unread().isPresent() ? bytes.length - 1 : bytes.length;
    return value.length == frame + length
        && Arrays.equals(value, frame, frame + shared, bytes, 0, shared);
  }

  /** The first field in every recipe. */
  private static long alertId(byte[] value) throws IOException {
    int frame = TopicSubscriber.FRAME_BYTES;
    return DecoderFactory.get().binaryDecoder(value, frame, value.length - frame, null).readLong();
  }

  /** It looks back ever further, since aborted records and transactions' markers may come last. */
  private Optional<byte[]> lastValue(Consumer<byte[], byte[]> consumer, TopicPartition partition) {
    List<TopicPartition> only = List.of(partition);
    consumer.assign(only);
    consumer.seekToBeginning(only);
    long start = consumer.position(partition, CALL);
    consumer.seekToEnd(only);
    long end = consumer.position(partition, CALL);
    byte[] last = null;
    for (long from = end, back = 4; last == null && from > start; back *= 4) {
      from = Math.max(start, end - back);
      consumer.seek(partition, from);
      long deadline = System.nanoTime() + Positions.STALL.toNanos();
      while (consumer.position(partition, CALL) < end) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
          last = record.value();
        }
        survey.requireLead();
        if (System.nanoTime() - deadline > 0) {
          throw new Unavailable("topic '" + partition.topic() + "' cannot be read to its end");
        }
      }
    }
    return Optional.ofNullable(last);
  }
}
