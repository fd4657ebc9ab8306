package skytile.deployment;

import java.io.IOException;
import java.nio.file.Path;
import skytile.kafka.Broker;
import skytile.node.HeldFile;
import skytile.node.NodeMain;
import skytile.settings.Address;
import skytile.settings.Setting;
import skytile.settings.Settings;

/** The embedded broker's process. Its arguments are its folder and any node's settings file. */
public final class BrokerMain {
  private BrokerMain() {}

  public static void main(String[] args) throws IOException {
    NodeMain.obeyLifetime();
    Path folder = Path.of(args[0]);
    Settings settings = Settings.read(Path.of(args[1]));
    Address address = settings.brokerAddress();
    try (var _ = HeldFile.holdPid(LocalBroker.pidFile(folder), "the broker is already running")) {
      Broker.run(folder, settings.get(Setting.CLUSTER_ID), address.host(), address.port());
    } catch (RuntimeException | IOException failure) {
      NodeMain.halt(failure); // the broker's threads would keep the process alive
    }
  }
}
