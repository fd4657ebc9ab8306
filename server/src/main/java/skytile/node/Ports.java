package skytile.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import skytile.node.settings.Address;
import skytile.node.settings.Settings;
import skytile.world.BadInput;

/** The ports of a cluster on one machine. */
public final class Ports {
  // Below the ports that the kernel gives to outgoing connections.
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 32_000;

  /** One of a node's ports that nothing uses, so holding it open can mark the others as taken. */
  private static final int SPARE = 7;

  private static final Queue<ServerSocket> CLAIMS = new ConcurrentLinkedQueue<>();

  private static final Duration TIME_TO_CLOSE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(25);

  private Ports() {}

  /**
   * A base port with room for this many nodes, all of whose ports were free a moment ago. Until
   * this process ends, no other that calls this is given them, even while their nodes are down.
   */
  public static int freeBase(int nodes) {
    int span = nodes * Address.PORTS_APART;
    return ThreadLocalRandom.current()
        .ints(100, LOWEST / Address.PORTS_APART, (HIGHEST - span) / Address.PORTS_APART)
        .map(slot -> slot * Address.PORTS_APART)
        .filter(
            base ->
                IntStream.range(0, nodes)
                    .allMatch(id -> claim(base + id * Address.PORTS_APART + SPARE)))
        // Only now, since trying a port of another's cluster could take it from a starting node.
        .filter(
            base ->
                IntStream.range(base, base + span)
                    .filter(port -> port % Address.PORTS_APART != SPARE)
                    .allMatch(Ports::isFreeOnLoopback))
        .findFirst()
        .orElseThrow(() -> new BadInput("found no " + span + " free ports in a row"));
  }

  public static void requireFree(Settings settings) {
    int first = settings.self().port();
    for (int port = first; port < first + Address.PORTS_USED; port++) {
      requireFree("node " + settings.nodeId(), settings.listenAt(port));
    }
  }

  /** Retries briefly, because a dying process releases its pid file before its ports. */
  public static void requireFree(String user, InetSocketAddress address) {
    long deadlineNanos = System.nanoTime() + TIME_TO_CLOSE.toNanos();
    while (true) {
      try {
        bind(address);
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new BadInput(
              "%s cannot listen on %s port %s: %s"
                  .formatted(user, address.getHostString(), address.getPort(), e.getMessage()));
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private static boolean isFreeOnLoopback(int port) {
    try {
      bind(new InetSocketAddress(InetAddress.ofLiteral(Address.LOOPBACK), port));
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private static boolean claim(int port) {
    try {
      return CLAIMS.add(new ServerSocket(port, 1, InetAddress.ofLiteral(Address.LOOPBACK)));
    } catch (IOException inUse) {
      return false;
    }
  }

  private static void bind(InetSocketAddress address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address);
    }
  }
}
