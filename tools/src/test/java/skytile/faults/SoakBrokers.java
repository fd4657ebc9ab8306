package skytile.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import skytile.broker.EmbeddedKafka;
import skytile.node.NodeMain;

/** Kafka for a {@link Soak}, on a machine of its own. The arguments are a folder, host and port. */
public final class SoakBrokers {
  private SoakBrokers() {}

  public static void main(String[] arguments) {
    try {
      new EmbeddedKafka(arguments[1], Integer.parseInt(arguments[2]))
          .run(Path.of(arguments[0]), UUID.nameUUIDFromBytes(new byte[0]), () -> {});
    } catch (IOException | RuntimeException e) {
      NodeMain.halt(e); // the brokers' threads would keep the process alive
    }
  }
}
