package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import picocli.CommandLine;
import skytile.bench.Bench;
import skytile.bench.BenchOptions;
import skytile.bench.Case;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.exposure.Exposure;
import skytile.telescope.Uploads;

/**
 * Times exposures from their acknowledgment until a consumer has 99% of the alerts, and holds what
 * it got against the stream. docs/reference/kafka.md has the commands.
 */
final class KafkaBenchmark {
  private static final int EXPOSURES = 6;

  private KafkaBenchmark() {}

  /** The arguments are a cluster's folder, its brokers, and the case and options of its load. */
  public static void main(String[] args) throws Exception {
    BenchOptions options =
        CommandLine.populateCommand(new BenchOptions(), Arrays.copyOfRange(args, 3, args.length));
    Bench.Past past = Bench.past(Case.named(args[2]), options, 0, 0);
    try (Client client = new Client(Endpoints.ofDirectory(Path.of(args[0])));
        var consumer = TopicReader.consumer(Map.of("bootstrap.servers", args[1]), "alerts")) {
      consumer.endOffsets(consumer.assignment()).forEach(consumer::seek);
      long first = client.status().lastSaved() + 1;
      for (long id = first; id < first + EXPOSURES; id++) {
        Exposure exposure = past.exposure().apply(id);
        assertThat(client.save(Uploads.avro(exposure), KafkaCluster.PATIENCE))
            .isInstanceOf(Outcome.Saved.class);
        assertThat(consume(consumer, exposure)).isEqualTo(streamed(client, id));
      }
    }
  }

  private static long consume(KafkaConsumer<Long, byte[]> consumer, Exposure exposure) {
    long savedNanos = System.nanoTime();
    long heldNanos = savedNanos;
    long sum = 0;
    long bytes = 0;
    Map<Integer, Long> lastObjects = new HashMap<>();
    int due = exposure.keys().length;
    for (int got = 0; got < due; ) {
      for (ConsumerRecord<Long, byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
        if (record.key() < lastObjects.getOrDefault(record.partition(), 0L)) {
          throw new AssertionError("out of the stream's order: " + record);
        }
        lastObjects.put(record.partition(), record.key());
        sum += checksum(record.value(), 5);
        bytes += record.value().length;
        heldNanos = ++got == Math.ceilDiv(99 * due, 100) ? System.nanoTime() : heldNanos;
      }
    }
    System.out.printf(
        "exposure %d: %,d alerts, %,d MB, wait %.3f s%n",
        exposure.id(), due, bytes / 1_000_000, (heldNanos - savedNanos) / 1e9);
    return sum;
  }

  private static long streamed(Client client, long id) throws InterruptedException {
    long sum = 0;
    try (AlertStream stream = client.alerts(Subscription.range(id, id))) {
      for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
        sum += next.get() instanceof StreamEvent.Alert alert ? checksum(alert.bytes(), 0) : 0;
      }
    }
    return sum;
  }

  private static long checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return crc.getValue();
  }
}
