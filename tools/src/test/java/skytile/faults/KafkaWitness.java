package skytile.faults;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import skytile.client.Container;
import skytile.client.StreamEvent;
import skytile.serve.kafka.TopicReader;

/**
 * Reads the topic {@code alerts} while faults are dealt, and holds it against a recorded stream. It
 * keeps one digest for each object, over the first copies of its alerts, which changes if one is
 * lost, moved or altered. A repeat must have the first copy's key and bytes.
 */
final class KafkaWitness {
  private static final int FRAME_BYTES = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Once it has all that is due, it reads on for this long, so that an extra is seen too. */
  private static final Duration QUIET = Duration.ofSeconds(3);

  private final Digests got = new Digests();
  private final Long2LongMap firstCopies = new Long2LongOpenHashMap();
  private final Map<Long, Long> lastMillisByExposure = new HashMap<>();
  private final FutureTask<Boolean> reading;
  private long alteredRepeats;

  private volatile long due = Long.MAX_VALUE;
  private volatile long deadlineMillis = Long.MAX_VALUE;

  private static final class Digests {
    final Map<Long, Long> byObject = new HashMap<>();
    long alerts;

    void add(long objectId, long checksum) {
      byObject.merge(objectId, checksum, (old, next) -> old * 1_000_003 + next + 1);
      alerts++;
    }
  }

  /** The topic must exist already. */
  KafkaWitness(String brokers) {
    reading = new FutureTask<>(() -> read(brokers));
    Thread.ofPlatform().name("kafka-witness").daemon().start(reading);
  }

  /** Waits for the topic to catch up with the stream, and says where the two differ. */
  List<String> mistakes(Path stream) throws Exception {
    Digests streamed = digest(stream);
    due = streamed.alerts;
    deadlineMillis = System.currentTimeMillis() + PATIENCE.toMillis();
    List<String> mistakes = new ArrayList<>();
    try {
      reading.get();
    } catch (ExecutionException e) {
      mistakes.add("Kafka's consumer failed: " + e.getCause());
    }
    if (got.alerts != streamed.alerts || !got.byObject.equals(streamed.byObject)) {
      mistakes.add("Kafka's %s alerts are not the stream's %s".formatted(got.alerts, due));
    }
    if (alteredRepeats > 0) {
      mistakes.add(
          "%s of Kafka's repeats differ from their first copies".formatted(alteredRepeats));
    }
    return mistakes;
  }

  /** From acknowledgment to an exposure's last alert. Call it after {@link #mistakes}. */
  double waitSeconds(Observatory.Receipt receipt) {
    long savedMillis = receipt.saved().toEpochMilli();
    return (lastMillisByExposure.getOrDefault(receipt.exposureId(), savedMillis) - savedMillis)
        / 1e3;
  }

  long alerts() {
    return got.alerts;
  }

  private boolean read(String brokers) throws IOException {
    try (KafkaConsumer<Long, byte[]> consumer =
        TopicReader.consumer(Map.of("bootstrap.servers", brokers), "alerts")) {
      while (System.currentTimeMillis() < deadlineMillis) {
        boolean complete = got.alerts >= due;
        var records = consumer.poll(QUIET);
        if (complete && records.isEmpty()) {
          break;
        }
        for (ConsumerRecord<Long, byte[]> record : records) {
          add(record.key(), record.value());
        }
      }
    }
    return true;
  }

  private void add(long objectId, byte[] value) throws IOException {
    int length = value.length - FRAME_BYTES;
    long alertId = DecoderFactory.get().binaryDecoder(value, FRAME_BYTES, length, null).readLong();
    long checksum = checksum(ByteBuffer.wrap(value, FRAME_BYTES, length));
    long copy = objectId * 1_000_003 + checksum;
    if (!firstCopies.containsKey(alertId)) {
      firstCopies.put(alertId, copy);
      got.add(objectId, checksum);
      lastMillisByExposure.put(alertId >>> 28, System.currentTimeMillis());
    } else if (firstCopies.get(alertId) != copy) {
      alteredRepeats++;
    }
  }

  private static long checksum(ByteBuffer alert) {
    CRC32C checksum = new CRC32C();
    checksum.update(alert);
    return checksum.getValue();
  }

  private static Digests digest(Path stream) throws IOException {
    Digests digests = new Digests();
    try (Container container = new Container(Files.newInputStream(stream))) {
      for (var block = container.nextBlock(); !block.isEmpty(); block = container.nextBlock()) {
        for (StreamEvent event : block) {
          if (event instanceof StreamEvent.Alert alert) {
            BinaryDecoder fields = DecoderFactory.get().binaryDecoder(alert.bytes(), null);
            fields.readLong(); // alertId, which objectId follows
            digests.add(fields.readLong(), checksum(ByteBuffer.wrap(alert.bytes())));
          }
        }
      }
    }
    return digests;
  }
}
