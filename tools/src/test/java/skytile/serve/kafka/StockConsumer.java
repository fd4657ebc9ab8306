package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;
import skytile.world.Await;

/**
 * One of five stock clients, which reads a topic in a consumer group with its stock timeouts. Only
 * aiokafka needs the manual's.
 */
final class StockConsumer implements AutoCloseable {
  static final List<String> CLIENTS =
      List.of("java", "kcat", "librdkafka", "kafka-python", "aiokafka");

  private static final Path RESOURCES = Path.of("tools/src/test/resources/skytile/serve/kafka");
  private static final Path PYTHON = Path.of("target/kafka-clients");

  private record Arrival(Kcat.Read read, long nanos) {}

  private final String client;
  private final String brokers;
  private final String topic;
  private final Path log;
  private final List<Arrival> got = new ArrayList<>();
  private Optional<Process> process = Optional.empty();
  private CompletableFuture<Void> reading = completedFuture(null);
  private volatile boolean isStopping;

  StockConsumer(String client, String brokers, String topic, Path logs) {
    this.client = client;
    this.brokers = brokers;
    this.topic = topic;
    log = logs.resolve(client + ".txt");
  }

  /** It does nothing if they are there, as after {@code scripts/test} has begun. */
  static void installPythonClients() throws IOException, InterruptedException {
    var install =
        new ProcessBuilder(
            "scripts/install-python-tools",
            PYTHON.toString(),
            RESOURCES.resolve("clients.txt").toString(),
            "3.10");
    Process running = install.redirectErrorStream(true).start();
    String output = new String(running.getInputStream().readAllBytes(), UTF_8);
    assertThat(running.waitFor()).as(output).isZero();
  }

  /** It goes on where its group has committed. */
  StockConsumer start() throws IOException {
    isStopping = false;
    if (client.equals("java")) {
      reading = CompletableFuture.runAsync(this::poll, Thread.ofPlatform().daemon()::start);
      return this;
    }
    List<String> command =
        client.equals("kcat")
            ? List.of(
                "kcat",
                "-b",
                brokers,
                "-u",
                "-E",
                "-f",
                Kcat.FORMAT,
                "-X",
                "auto.offset.reset=earliest",
                "-G",
                client,
                topic)
            : List.of(
                PYTHON + "/bin/python", RESOURCES + "/consume.py", client, brokers, topic, client);
    Process started =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    process = Optional.of(started);
    reading =
        CompletableFuture.runAsync(
            () -> Kcat.read(started.getInputStream(), this::add),
            Thread.ofPlatform().daemon()::start);
    return this;
  }

  /** Lets it commit and leave its group. */
  void stop() throws InterruptedException {
    isStopping = true;
    process.ifPresent(it -> it.toHandle().destroy());
    Await.until(client + " to stop", StarField.PATIENCE, reading::isDone);
    reading.join();
  }

  /** Waits until the first copies of its records are just these, by partition. */
  void awaitFirstCopies(List<List<StarField.Keyed>> due) throws InterruptedException {
    await(due, () -> firstCopies(due.size()).equals(due));
  }

  /** The same, but it may also have had alerts that have since been lost. */
  void awaitAmongOthers(List<List<StarField.Keyed>> due) throws InterruptedException {
    await(
        due,
        () -> {
          List<List<StarField.Keyed>> firsts = firstCopies(due.size());
          return IntStream.range(0, due.size())
              .allMatch(part -> Set.copyOf(firsts.get(part)).containsAll(due.get(part)));
        });
  }

  private void await(List<List<StarField.Keyed>> due, BooleanSupplier hasThem)
      throws InterruptedException {
    Await.passing(
        StarField.PATIENCE,
        () ->
            assertThat(hasThem.getAsBoolean())
                .as(
                    () ->
                        "%s has %s of %s. Its log:%n%s"
                            .formatted(
                                client, sizes(firstCopies(due.size())), sizes(due), logText()))
                .isTrue());
  }

  synchronized List<Kcat.Read> records() {
    return got.stream().map(Arrival::read).toList();
  }

  /** The longest time since then for which one of its partitions has had nothing. */
  synchronized Duration longestPauseSince(long startNanos) {
    Map<Integer, Long> lastNanos = new HashMap<>();
    long longest = 0;
    for (Arrival next : got) {
      if (next.nanos > startNanos) {
        Long before = lastNanos.put(next.read.partition(), next.nanos);
        longest = Math.max(longest, next.nanos - (before == null ? startNanos : before));
      }
    }
    return Duration.ofNanos(longest);
  }

  @Override
  public String toString() {
    return client;
  }

  @Override
  public void close() {
    isStopping = true;
    process.ifPresent(Process::destroyForcibly);
  }

  private List<List<StarField.Keyed>> firstCopies(int parts) {
    return StarField.byPart(records(), parts).stream()
        .map(it -> it.stream().distinct().toList())
        .toList();
  }

  private static List<Integer> sizes(List<List<StarField.Keyed>> parts) {
    return parts.stream().map(List::size).toList();
  }

  private String logText() {
    try {
      return Files.exists(log) ? Files.readString(log) : reading.toString();
    } catch (IOException e) {
      return e.toString();
    }
  }

  private synchronized void add(Kcat.Read read) {
    got.add(new Arrival(read, System.nanoTime()));
  }

  private void poll() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", brokers, "group.id", client, "auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(settings, new LongDeserializer(), new ByteBufferDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (!isStopping) {
        consumer
            .poll(Duration.ofMillis(200))
            .forEach(it -> add(new Kcat.Read(it.partition(), it.offset(), it.key(), it.value())));
      }
    }
  }
}
