package skytile.peer;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Three Kafka brokers, each in a JVM of its own. Every partition is on all three. */
final class Brokers implements AutoCloseable {
  static final int COUNT = 3;
  static final String HOST = "127.0.0.1";

  /** A topic, whose partitions are led by one broker after another, starting from this one. */
  record Topic(String name, int partitions, int firstLeader) {
    int leader(int partition) {
      return (firstLeader + partition) % COUNT;
    }
  }

  private final int basePort;
  private final Admin admin;
  private int made;

  /** Takes six ports. */
  Brokers(Servers servers, int basePort, int heapMib) throws IOException, InterruptedException {
    this.basePort = basePort;
    String cluster = UUID.randomUUID().toString();
    for (int id = 0; id < COUNT; id++) {
      servers.start(
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xms" + heapMib + "m",
              "-Xmx" + heapMib + "m",
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=4",
              "-XX:+UseTransparentHugePages",
              "-XX:+AlwaysPreTouch",
              "-XX:-UsePerfData",
              "-cp",
              System.getProperty("java.class.path"),
              Brokers.class.getName(),
              cluster,
              Integer.toString(id),
              Integer.toString(basePort)),
          "KILL");
    }
    admin = Admin.create(Map.of("bootstrap.servers", bootstrap()));
    try {
      for (int tries = 0; admin.describeCluster().nodes().get().size() < COUNT; tries++) {
        if (tries == 600) {
          throw servers.failure("a broker did not join", null);
        }
        Thread.sleep(100);
      }
    } catch (ExecutionException e) {
      throw servers.failure("Kafka did not start", e);
    }
  }

  /** One broker, given the cluster's id, its own, and the base port. */
  public static void main(String[] args) throws IOException {
    int id = Integer.parseInt(args[1]);
    int basePort = Integer.parseInt(args[2]);
    IntUnaryOperator controller = each -> basePort + COUNT + each;
    Properties properties = new Properties();
    try (InputStream tuning = Brokers.class.getResourceAsStream("broker.properties")) {
      properties.load(tuning);
    }
    properties.setProperty("node.id", args[1]);
    properties.setProperty(
        "listeners",
        "PLAINTEXT://%s:%s,CONTROLLER://%s:%s"
            .formatted(HOST, basePort + id, HOST, controller.applyAsInt(id)));
    properties.setProperty(
        "controller.quorum.voters",
        IntStream.range(0, COUNT)
            .mapToObj(each -> each + "@" + HOST + ":" + controller.applyAsInt(each))
            .collect(joining(",")));
    Path folder = Files.createDirectory(Path.of("broker-" + id).toAbsolutePath());
    PeerBroker.start(folder, UUID.fromString(args[0]), properties).awaitStop();
  }

  int port(int broker) {
    return basePort + broker;
  }

  String bootstrap() {
    return HOST + ":" + port(0);
  }

  /** One topic with so many partitions, and then others with one each. */
  List<Topic> create(int partitions, int others) throws InterruptedException, ExecutionException {
    List<Topic> topics =
        IntStream.rangeClosed(0, others)
            .mapToObj(i -> new Topic("alerts-" + (made + i), i == 0 ? partitions : 1, i))
            .toList();
    made += topics.size();
    admin.createTopics(topics.stream().map(Brokers::placed).toList()).all().get();
    return topics;
  }

  void delete(List<Topic> topics) {
    admin
        .deleteTopics(topics.stream().map(Topic::name).toList())
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  private static NewTopic placed(Topic topic) {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    for (int partition = 0; partition < topic.partitions; partition++) {
      int leader = topic.leader(partition);
      replicas.put(partition, List.of(leader, (leader + 1) % COUNT, (leader + 2) % COUNT));
    }
    return new NewTopic(topic.name, replicas);
  }

  @Override
  public void close() {
    admin.close();
  }
}
