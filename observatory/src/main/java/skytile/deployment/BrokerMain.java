package skytile.deployment;

import java.io.IOException;
import java.nio.file.Path;
import skytile.broker.EmbeddedKafka;
import skytile.node.LockedFile;
import skytile.node.NodeMain;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;

/** The embedded brokers' process. Its arguments are their folder and any node's settings file. */
public final class BrokerMain {
  private BrokerMain() {}

  public static void main(String[] args) throws IOException {
    NodeMain.obeyLifetime();
    Path folder = Path.of(args[0]);
    Settings settings = Settings.read(Path.of(args[1]));
    Address address = settings.brokerAddress();
    try (var _ = LockedFile.holdPid(LocalBroker.pidFile(folder), "the broker is already running")) {
      new EmbeddedKafka(address.host(), address.port())
          .run(folder, settings.get(Setting.CLUSTER_ID), () -> {});
    } catch (Exception failure) {
      NodeMain.halt(failure); // the broker's threads would keep the process alive
    }
  }
}
