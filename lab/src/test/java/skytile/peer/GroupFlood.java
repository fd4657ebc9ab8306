package skytile.peer;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * A group that takes all that it can, in a process of its own. Each of its consumers reads the
 * start of the whole survey again and again, and commits after each poll.
 */
public final class GroupFlood {
  static final String GROUP = "flood";

  private static final int CONSUMERS = 20;

  private GroupFlood() {}

  /** It ends with this process. */
  static ProcessHandle start(String cores, String brokers, String token) throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    return new ProcessBuilder(
            "taskset",
            "-c",
            cores,
            java,
            "-Xmx4g",
            "-cp",
            System.getProperty("java.class.path"),
            GroupFlood.class.getName(),
            brokers,
            token)
        .redirectOutput(ProcessBuilder.Redirect.INHERIT)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .toHandle();
  }

  public static void main(String[] arguments) throws IOException {
    LongAdder alerts = new LongAdder();
    for (int at = 0; at < CONSUMERS; at++) {
      Map<String, Object> settings = new HashMap<>(GroupsBench.loginOf(GROUP, arguments[1]));
      settings.put("bootstrap.servers", arguments[0]);
      settings.put("group.id", "g" + at);
      settings.put("max.poll.records", 100_000);
      settings.put("check.crcs", false);
      Thread.ofPlatform().daemon().start(() -> consume(settings, alerts));
    }
    System.in.transferTo(OutputStream.nullOutputStream());
    System.out.printf("%,d alerts went to the flood%n", alerts.sum());
  }

  private static void consume(Map<String, Object> settings, LongAdder alerts) {
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(
          IntStream.range(0, 8).mapToObj(it -> new TopicPartition("alerts", it)).toList());
      for (int polls = 0; ; polls++) {
        if (polls % 20 == 0) {
          consumer.seekToBeginning(List.of());
        }
        alerts.add(consumer.poll(Duration.ofMillis(100)).count());
        consumer.commitAsync();
      }
    }
  }
}
