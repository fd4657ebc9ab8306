package skytile.peer;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import skytile.world.FolderDisk;

/** A real Apache Kafka broker in this process. */
final class PeerBroker {
  private final KafkaRaftServer server;

  private PeerBroker(KafkaRaftServer server) {
    this.server = server;
  }

  /**
   * Returns once it serves from this folder, which is formatted if it is new.
   *
   * @param properties all but its folder
   */
  static PeerBroker start(Path folder, UUID cluster, Properties properties) throws IOException {
    properties.setProperty("log.dirs", folder.resolve("data").toString());
    format(FolderDisk.make(folder).resolve("server.properties"), properties, cluster);
    KafkaRaftServer server =
        new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
    server.startup();
    return new PeerBroker(server);
  }

  void awaitStop() {
    server.awaitShutdown();
  }

  private static void format(Path file, Properties properties, UUID cluster) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      properties.store(out, " Written afresh at each start.");
    }
    Uuid id = new Uuid(cluster.getMostSignificantBits(), cluster.getLeastSignificantBits());
    String[] command = {"format", "--cluster-id=" + id, "--config=" + file};
    if (StorageTool.execute(command, System.out) != 0) {
      throw new IOException("cannot format the broker's folder, as set in " + file);
    }
  }
}
