package skytile.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.publish.kafka.KafkaSettings;

/**
 * Kafka for one machine: four brokers in one process, the first of which is also the controller.
 *
 * <p>A producer has one connection to each broker, and a broker reads, writes and syncs the
 * requests of a connection one after another. So it takes several to keep one disk busy.
 *
 * @param port the one that clients are given. The other ports lie below it
 */
public record EmbeddedKafka(String host, int port) {
  /**
   * For each broker, by id. Clients are given the last to start, so that the first topics are
   * spread over all. {@code node.Ports} holds the port two below it.
   */
  private static final List<Integer> PORTS_BELOW = List.of(5, 4, 3, 0);

  public List<Integer> ports() {
    return Stream.concat(
            Stream.of(controllerPort()),
            IntStream.range(0, PORTS_BELOW.size()).mapToObj(this::brokerPort))
        .toList();
  }

  /**
   * Serves from this folder until the process is stopped.
   *
   * @param beforeStop runs while the brokers still serve, which a hook of its own would not
   */
  public void run(Path folder, UUID cluster, Runnable beforeStop) throws IOException {
    Broker controller = Broker.start(folder, cluster, properties(0));
    List<Broker> others = new CopyOnWriteArrayList<>();
    Runnable stop =
        () -> {
          beforeStop.run();
          stop(others, controller);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "kafka-stop"));
    for (int id = 1; id < PORTS_BELOW.size(); id++) {
      others.add(Broker.start(folder.resolve("broker-" + id), cluster, properties(id)));
    }
    controller.awaitStop();
  }

  /** A broker needs the controller's leave to stop. */
  private static void stop(List<Broker> others, Broker controller) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      others.forEach(broker -> threads.execute(broker::stop));
    }
    controller.stop();
  }

  private Properties properties(int id) throws IOException {
    Properties properties = new Properties();
    try (var usual = EmbeddedKafka.class.getResourceAsStream("broker.properties")) {
      properties.load(Objects.requireNonNull(usual));
    }
    String controller = host + ":" + controllerPort();
    String listener = "PLAINTEXT://" + host + ":" + brokerPort(id);
    properties.setProperty("node.id", String.valueOf(id));
    properties.setProperty("broker.rack", KafkaSettings.EMBEDDED_RACK);
    properties.setProperty("process.roles", id == 0 ? "broker,controller" : "broker");
    properties.setProperty(
        "listeners", id == 0 ? listener + ",CONTROLLER://" + controller : listener);
    properties.setProperty("controller.quorum.voters", "0@" + controller);
    return properties;
  }

  private int brokerPort(int id) {
    return port - PORTS_BELOW.get(id);
  }

  private int controllerPort() {
    return port - 1;
  }
}
