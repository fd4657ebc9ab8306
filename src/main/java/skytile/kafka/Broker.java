package skytile.kafka;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;

/** A real Apache Kafka broker that is its own controller, for one machine. */
public final class Broker {
  private Broker() {}

  /** Its controller takes the port below the one for clients. */
  public static int controllerPort(int port) {
    return port - 1;
  }

  /** Serves from this folder, which is formatted if it is new, until the process is stopped. */
  public static void run(Path folder, UUID cluster, String host, int port) throws IOException {
    Properties properties = new Properties();
    try (var usual = Broker.class.getResourceAsStream("broker.properties")) {
      properties.load(Objects.requireNonNull(usual));
    }
    String controller = host + ":" + controllerPort(port);
    properties.setProperty(
        "listeners", "PLAINTEXT://%s:%d,CONTROLLER://%s".formatted(host, port, controller));
    properties.setProperty("controller.quorum.voters", "0@" + controller);
    run(folder, cluster, properties);
  }

  /** The same for any broker, whose properties lack only its folder. */
  public static void run(Path folder, UUID cluster, Properties properties) throws IOException {
    properties.setProperty("log.dirs", folder.resolve("data").toString());
    Path file = folder.resolve("server.properties");
    format(file, properties, cluster);
    Kafka.main(new String[] {file.toString()});
  }

  private static void format(Path file, Properties properties, UUID cluster) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      properties.store(out, " Written afresh at each start.");
    }
    Uuid id = new Uuid(cluster.getMostSignificantBits(), cluster.getLeastSignificantBits());
    String[] command = {"format", "--ignore-formatted", "--cluster-id=" + id, "--config=" + file};
    if (StorageTool.execute(command, System.out) != 0) {
      throw new IOException("cannot format the broker's folder, as set in " + file);
    }
  }
}
