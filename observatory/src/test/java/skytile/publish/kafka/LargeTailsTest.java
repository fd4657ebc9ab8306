package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.Ids;

/** Each partition ends with a large alert past the position. Together they are twice the heap. */
@Timeout(180)
class LargeTailsTest {
  private static final int PARTITIONS = 48;
  private static final int BYTES = 4 << 20;

  @Test
  void aTakeOverHoldsOneAtATime(@TempDir Path dir) throws Exception {
    try (StaleBroker broker = new StaleBroker(dir.resolve("broker"), Map.of())) {
      KafkaSettings settings = settings(broker.address());
      try (Topics topics = new Topics(settings);
          var producer = new KafkaProducer<byte[], byte[]>(settings.alertProperties(PARTITIONS))) {
        topics.provide(List.of("large"));
        for (long id : oneForEachPartition()) {
          byte[] value = TestWriter.value(id, Ids.alertId(id, 0), BYTES);
          producer.send(new ProducerRecord<>("large", TestWriter.key(id), value)).get();
        }
      }

      Path log = dir.resolve("log");
      String java = ProcessHandle.current().info().command().orElseThrow();
      Process heir =
          new ProcessBuilder(
                  java,
                  "-Xmx96m",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-cp",
                  System.getProperty("java.class.path"),
                  LargeTailsTest.class.getName(),
                  broker.address())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        assertThat(heir.waitFor()).as(Files.readString(log)).isZero();
      } finally {
        heir.destroyForcibly();
      }
    }
  }

  public static void main(String[] brokers) throws Exception {
    try (TestWriter heir = new TestWriter(settings(brokers[0])).begin()) {
      for (long id : oneForEachPartition()) {
        heir.send(id, Ids.alertId(id, 0), BYTES);
      }
      heir.checkpoint();
      assertThat(heir.position().ends()).allMatch(end -> end.offset() == 1);
    }
  }

  private static long[] oneForEachPartition() {
    Set<Integer> used = new HashSet<>();
    return LongStream.iterate(1, id -> id + 1)
        .filter(id -> used.add(AlertProducer.partitionOf(id, PARTITIONS)))
        .limit(PARTITIONS)
        .toArray();
  }

  private static KafkaSettings settings(String brokers) {
    return TestWriter.settings(brokers, "large", PARTITIONS);
  }
}
