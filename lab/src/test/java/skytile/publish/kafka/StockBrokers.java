package skytile.publish.kafka;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import skytile.broker.Broker;
import skytile.node.Ports;

/** Three brokers, each a process. They have Kafka's defaults, but free deleted records at once. */
final class StockBrokers implements AutoCloseable {
  private static final int COUNT = 3;
  private static final String READY = "ready";

  private final List<Process> processes = new ArrayList<>();
  private final int basePort;
  private final Path folder;

  /** Returns once all serve. */
  StockBrokers(Path parent) throws IOException, InterruptedException {
    basePort = Ports.freeBase(1);
    folder = Files.createTempDirectory(parent, "brokers-");
    for (int id = 0; id < COUNT; id++) {
      ProcessBuilder broker =
          new ProcessBuilder(
              ProcessHandle.current().info().command().orElseThrow(),
              "-Xms1g",
              "-Xmx1g",
              StockBrokers.class.getName(),
              folder.resolve("broker-" + id).toString(),
              String.valueOf(id),
              String.valueOf(basePort));
      broker.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      broker.redirectErrorStream(true).redirectOutput(folder.resolve(id + ".log").toFile());
      processes.add(broker.start());
    }
    for (int id = 0; id < COUNT; id++) {
      while (!Files.exists(folder.resolve("broker-" + id, READY))) {
        if (processes.get(id).waitFor(Duration.ofMillis(100))) {
          throw new IOException("a broker did not start; its log is in " + folder);
        }
      }
    }
  }

  /** Runs one, given its folder, its id and the base port, for as long as its parent lives. */
  public static void main(String[] args) throws IOException {
    int id = Integer.parseInt(args[1]);
    int basePort = Integer.parseInt(args[2]);
    String controller = address(basePort + COUNT);
    String listener = "PLAINTEXT://" + address(basePort + id);
    Properties properties = new Properties();
    properties.setProperty("node.id", args[1]);
    properties.setProperty("process.roles", id == 0 ? "broker,controller" : "broker");
    properties.setProperty("listeners", listener + (id == 0 ? ",CONTROLLER://" + controller : ""));
    properties.setProperty("controller.listener.names", "CONTROLLER");
    properties.setProperty("controller.quorum.voters", "0@" + controller);
    properties.setProperty("log.initial.task.delay.ms", "0");
    properties.setProperty("log.retention.check.interval.ms", "500");
    properties.setProperty("log.segment.delete.delay.ms", "0");
    Broker.start(Path.of(args[0]), new UUID(1, basePort), properties);
    Files.createFile(Path.of(args[0], READY));
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  String addresses() {
    return IntStream.range(0, COUNT).mapToObj(id -> address(basePort + id)).collect(joining(","));
  }

  @Override
  public void close() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    PathUtils.deleteDirectory(folder);
  }

  private static String address(int port) {
    return "127.0.0.1:" + port;
  }
}
