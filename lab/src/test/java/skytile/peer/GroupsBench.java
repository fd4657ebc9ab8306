package skytile.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongSerializer;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.Outcome;
import skytile.client.QueryString;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.client.Upload;
import skytile.cluster.security.Tokens;
import skytile.deployment.LocalCluster;
import skytile.deployment.LocalSetup;
import skytile.node.Ports;
import skytile.wire.Checksum;
import skytile.world.Await;
import skytile.world.Invariants;

/**
 * Times many groups that each take their own share of a crowded exposure: over HTTP, from their
 * topics on the nodes, or from three real brokers into which the same number of bytes is produced.
 * The readers are stock clients, and Kafka's are in consumer groups that commit. Each must get just
 * as many alerts as its filter passes, and the printed checksum is the same for HTTP and Kafka.
 *
 * <p>The arguments are {@code none}, {@code http}, {@code kafka} or {@code broker}, a scratch
 * folder, the groups, the rows of an exposure, and how many exposures to time after as many others.
 * {@code -Dskytile.flood=8-11} adds a {@link GroupFlood} on those cores, as if on its own machine,
 * and {@code -Dskytile.floodMib=50} gives it that limit.
 */
public final class GroupsBench {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int FLUXES = 4000;
  private static final int FRAME_BYTES = 5;

  /** About that of an alert halfway through the timed exposures. */
  private static final int BROKERS_VALUE_BYTES = 450;

  /** The fluxes that one group takes. A few take a twentieth of all, and most a two-thousandth. */
  private record Share(String name, int least, int end) {
    static Share of(int group) {
      int width = Math.max(2, FLUXES / 20 / (1 + group / 3));
      int least = group * 977 % (FLUXES - width);
      return new Share("g" + group, least, least + width);
    }

    String condition() {
      return "flux >= %s AND flux < %s".formatted(100 + least, 100 + end);
    }
  }

  /** What one group has got. */
  private static final class Reader {
    final Share share;
    volatile long alerts;
    volatile long lastNanos;
    volatile boolean isReady;
    long checksum;

    Reader(Share share) {
      this.share = share;
    }

    void take(byte[] bytes, int from) {
      checksum += Checksum.of(bytes, from, bytes.length - from);
      lastNanos = System.nanoTime();
      alerts = Math.incrementExact(alerts);
    }
  }

  private interface Source {
    void send(long exposureId) throws Exception;
  }

  private final List<Reader> readers;
  private final int rows;
  private final int rounds;
  private Optional<ProcessHandle> flood = Optional.empty();

  private GroupsBench(int groups, int rows, int rounds) {
    readers = IntStream.range(0, groups).mapToObj(it -> new Reader(Share.of(it))).toList();
    this.rows = rows / FLUXES * FLUXES;
    this.rounds = rounds;
  }

  public static void main(String[] arguments) throws Exception {
    String mode = arguments[0];
    int groups = mode.equals("none") ? 0 : Integer.parseInt(arguments[2]);
    var bench =
        new GroupsBench(groups, Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
    try (Servers servers = new Servers(Path.of(arguments[1]))) {
      if (mode.equals("broker")) {
        bench.onBrokers(servers);
      } else {
        bench.onNodes(servers.folder().resolve("cluster"), mode.equals("kafka"));
      }
    }
    System.exit(0);
  }

  private void onNodes(Path dir, boolean isKafka) throws Exception {
    LocalSetup.create(dir, 3, Ports.freeBase(3), Map.of());
    try (LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
        Client client = new Client(Endpoints.ofDirectory(dir));
        Client admin = new Client(client.endpoints().withToken(cluster.adminToken()))) {
      cluster.start();
      String brokers =
          cluster.urls().stream().map(URI::getAuthority).collect(Collectors.joining(","));
      for (Reader reader : readers) {
        String name = reader.share.name();
        String token = addGroup(admin, name, 0);
        Client member = new Client(client.endpoints().withToken(token));
        if (isKafka) {
          String target =
              "/v1/topics/%s?%s"
                  .formatted(name, QueryString.encode(Map.of("where", reader.share.condition())));
          Invariants.check(
              member.send("PUT", target, Optional.empty(), PATIENCE).status() / 100 == 2,
              "a topic is made");
          member.close();
          start(() -> consume(reader, brokers, loginOf(name, token)));
        } else {
          start(() -> stream(reader, member));
        }
      }
      String cores = System.getProperty("skytile.flood");
      if (cores != null) {
        String token = addGroup(admin, GroupFlood.GROUP, Integer.getInteger("skytile.floodMib", 0));
        flood = Optional.of(GroupFlood.start(cores, brokers, token));
      }
      byte[] table = table();
      time(
          id -> {
            Outcome outcome =
                client.save(new Upload(id, 61_000 + id / 1000.0, "r", Upload.CSV, table), PATIENCE);
            Invariants.check(outcome instanceof Outcome.Saved, "an exposure is saved");
          });
    }
  }

  private void onBrokers(Servers servers) throws Exception {
    try (Brokers brokers = new Brokers(servers, Ports.freeBase(1), 2048);
        Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()));
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of(
                    "bootstrap.servers",
                    brokers.bootstrap(),
                    "batch.size",
                    64 << 10,
                    "buffer.memory",
                    512 << 20),
                new LongSerializer(),
                new ByteArraySerializer())) {
      admin
          .createTopics(
              readers.stream().map(it -> new NewTopic(it.share.name(), 8, (short) 3)).toList())
          .all()
          .get();
      readers.forEach(reader -> start(() -> consume(reader, brokers.bootstrap(), Map.of())));
      byte[] value = new byte[BROKERS_VALUE_BYTES];
      time(
          _ -> {
            for (Reader reader : readers) {
              for (long key = 0; key < dueOf(reader); key++) {
                var _ = producer.send(new ProducerRecord<>(reader.share.name(), key, value));
              }
            }
            producer.flush();
          });
    }
  }

  /** The processor time is the servers', from one exposure's start to the next one's. */
  private void time(Source source) throws Exception {
    Await.until("every reader", PATIENCE, () -> readers.stream().allMatch(it -> it.isReady));
    System.out.println("exposure,sendSeconds,medianWaitSeconds,longestWaitSeconds,coreSeconds");
    for (long id = 1; id <= 2L * rounds; id++) {
      double coresBefore = coreSeconds();
      long startNanos = System.nanoTime();
      source.send(id);
      long sentNanos = System.nanoTime();
      long exposures = id;
      Await.until(
          "the alerts",
          PATIENCE,
          () -> readers.stream().allMatch(it -> it.alerts >= exposures * dueOf(it)));
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(5) - System.nanoTime());
      Invariants.check(
          readers.stream().allMatch(it -> it.alerts == exposures * dueOf(it)),
          "no reader has more than its share");
      double[] waits =
          readers.stream().mapToDouble(it -> (it.lastNanos - sentNanos) / 1e9).sorted().toArray();
      if (id > rounds) {
        System.out.printf(
            "%s,%.3f,%.3f,%.3f,%.2f%n",
            id,
            (sentNanos - startNanos) / 1e9,
            waits.length == 0 ? 0 : waits[waits.length / 2],
            waits.length == 0 ? 0 : waits[waits.length - 1],
            coreSeconds() - coresBefore);
      }
    }
    System.out.printf(
        "%,d alerts an exposure, checksum %x%n",
        readers.stream().mapToLong(this::dueOf).sum(),
        readers.stream().mapToLong(it -> it.checksum).sum());
  }

  private long dueOf(Reader reader) {
    return (long) rows / FLUXES * (reader.share.end() - reader.share.least());
  }

  /** A square of 3 degrees, in which neighbours have unlike fluxes. */
  private byte[] table() {
    int side = (int) Math.ceil(Math.sqrt(rows));
    StringBuilder text = new StringBuilder("ra,dec,flux,fluxErr\n");
    for (int row = 0; row < rows; row++) {
      text.append(100 + 3.0 * (row % side) / side)
          .append(',')
          .append(3.0 * Math.floorDiv(row, side) / side);
      text.append(',').append(100 + row * 1009L % FLUXES).append(",20\n");
    }
    return text.toString().getBytes(UTF_8);
  }

  private double coreSeconds() {
    return ProcessHandle.current()
        .children()
        .filter(it -> !flood.equals(Optional.of(it)))
        .mapToDouble(Servers::coreSeconds)
        .sum();
  }

  private static String addGroup(Client admin, String name, int mibPerSecond)
      throws InterruptedException {
    var secret = new Subscription.Body("text/plain", Tokens.generate().getBytes(UTF_8));
    return admin
        .send(
            "POST",
            "/v1/admin/groups/" + name + "/add?mibPerSecond=" + mibPerSecond,
            Optional.of(secret),
            PATIENCE)
        .succeeded()
        .json()
        .get("token")
        .asText();
  }

  private static void start(Runnable reading) {
    Thread.ofPlatform().daemon().start(reading);
  }

  static Map<String, Object> loginOf(String name, String token) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "SCRAM-SHA-256",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(name, token));
  }

  private static void consume(Reader reader, String brokers, Map<String, Object> login) {
    Map<String, Object> settings = new HashMap<>(login);
    settings.putAll(
        Map.of(
            "bootstrap.servers",
            brokers,
            "group.id",
            reader.share.name(),
            "auto.offset.reset",
            "earliest"));
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(reader.share.name()));
      while (true) {
        consumer.poll(Duration.ofSeconds(1)).forEach(it -> reader.take(it.value(), FRAME_BYTES));
        reader.isReady = reader.isReady || !consumer.assignment().isEmpty();
      }
    }
  }

  private static void stream(Reader reader, Client member) {
    Subscription wanted =
        Subscription.live()
            .with("where", reader.share.condition())
            .startingOn(reader.share.least());
    try (AlertStream stream = member.alerts(wanted)) {
      while (true) {
        if (stream.next().orElseThrow() instanceof StreamEvent.Alert alert) {
          reader.take(alert.bytes(), 0);
        }
        reader.isReady = true;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
