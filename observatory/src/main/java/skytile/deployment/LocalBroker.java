package skytile.deployment;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import skytile.broker.EmbeddedKafka;
import skytile.deployment.LocalCluster.Lifetime;
import skytile.node.Ports;
import skytile.node.settings.Address;
import skytile.node.settings.Settings;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;

/** The process of a local cluster's embedded Kafka brokers, seen from outside. */
public final class LocalBroker extends LocalProcess {
  private static final String NAME = "the Kafka broker";
  private static final List<String> JAVA_OPTIONS =
      List.of("-Xmx1g", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages");

  /** One that was just killed takes a moment to end. */
  private static final Duration TIME_TO_LET_GO = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(50);
  private static final int CONNECT_MILLIS = 3000;

  private final Path folder;
  private final Settings settings;

  /** Any node's settings will do. */
  LocalBroker(Path folder, Settings settings) {
    super(NAME, pidFile(folder), folder.resolve("broker.log"));
    this.folder = folder;
    this.settings = settings;
  }

  static Path pidFile(Path folder) {
    return folder.resolve("pid");
  }

  /** Whether it had to be started. */
  boolean spawnUnlessRunning(Lifetime lifetime) throws IOException, InterruptedException {
    if (!endsWithin(TIME_TO_LET_GO)) {
      return false;
    }
    Address address = settings.brokerAddress();
    for (int port : new EmbeddedKafka(address.host(), address.port()).ports()) {
      Ports.requireFree(NAME, new InetSocketAddress(address.host(), port));
    }
    FolderDisk.make(folder);
    List<String> options = new ArrayList<>(JAVA_OPTIONS);
    options.add(lifetime.javaOption());
    spawn(
        NodeJvm.command(options, ClassPath.whole(), BrokerMain.class, folder, settings.file()),
        lifetime);
    return true;
  }

  /**
   * Returns once all the brokers serve. It asks them directly, since an idle publisher does not
   * notice their absence.
   */
  void awaitListening(Duration patience) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!listens()) {
      requireAlive();
      if (System.nanoTime() - deadline > 0) {
        throw new Unavailable(
            "%s does not listen after %s s; see %s"
                .formatted(NAME, patience.toSeconds(), logFile()));
      }
      Thread.sleep(POLL);
    }
  }

  /** The broker at this address starts last, and opens its port once the controller lets it in. */
  private boolean listens() {
    Address address = settings.brokerAddress();
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
