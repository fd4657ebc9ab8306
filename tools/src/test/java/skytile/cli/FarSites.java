package skytile.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Three sites on loopback, with no privileges. Hosts are dealt to them in turn. Each site has its
 * own file of host names, in which another site's hosts have the addresses of relays that delay all
 * bytes. So TCP's own handshakes and windows see no distance.
 */
public final class FarSites implements AutoCloseable {
  private record Piece(long dueNanos, byte[] bytes) {}

  public static final int PORT = 7400;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicLong crossedBytes = new AtomicLong();
  private final List<String> hosts;
  private final Duration roundTrip;

  /** Keeps the runs of different processes apart, since all use the same ports. */
  private final String network;

  private volatile int cutSite = -1;

  public FarSites(List<String> hosts, Duration roundTrip) throws IOException {
    this.hosts = hosts;
    this.roundTrip = roundTrip;
    long pid = ProcessHandle.current().pid();
    network = "127.%s.%s.".formatted(1 + pid / 256 % 254, pid % 256);
    for (int host = 0; host < hosts.size(); host++) {
      for (int site = 0; site < 3; site++) {
        for (int port : List.of(PORT + 1, PORT + 2)) {
          var entrance = new ServerSocket(port, 64, InetAddress.ofLiteral(fromAfar(site, host)));
          relay(entrance, address(host), List.of(site, host % 3));
        }
      }
    }
  }

  public String address(int host) {
    return network + (1 + host);
  }

  private String fromAfar(int site, int host) {
    return network + (101 + 3 * host + site);
  }

  /** No bytes pass between this site and the others, and no connection is closed. */
  public void cutOff(int site) {
    cutSite = site;
  }

  public void heal() {
    cutSite = -1;
  }

  long crossedBytes() {
    return crossedBytes.get();
  }

  /** Puts a Java process into a site. */
  public ProcessBuilder at(int site, Path dir, ProcessBuilder process) throws IOException {
    return resolving(host -> host % 3 == site ? address(host) : fromAfar(site, host), dir, process);
  }

  /** Lets a Java process reach every host without delay. */
  public ProcessBuilder besideAll(Path dir, ProcessBuilder process) throws IOException {
    return resolving(this::address, dir, process);
  }

  private ProcessBuilder resolving(IntFunction<String> addresses, Path dir, ProcessBuilder process)
      throws IOException {
    List<String> lines = new ArrayList<>(List.of("127.0.0.1 localhost"));
    for (int host = 0; host < hosts.size(); host++) {
      lines.add(addresses.apply(host) + " " + hosts.get(host));
    }
    Path file = Files.write(Files.createTempFile(dir, "hosts", ""), lines);
    process
        .environment()
        .merge("JAVA_TOOL_OPTIONS", " -Djdk.net.hosts.file=" + file, String::concat);
    return process.directory(dir.toFile());
  }

  private void relay(ServerSocket entrance, String target, List<Integer> sites) {
    run(
        () -> {
          try (entrance) {
            while (true) {
              Socket caller = entrance.accept();
              run(() -> join(caller, target, sites));
            }
          }
        });
  }

  private Object join(Socket caller, String target, List<Integer> sites)
      throws IOException, InterruptedException {
    try (caller;
        Socket called = new Socket(target, caller.getLocalPort())) {
      run(() -> carry(called, caller, sites));
      return carry(caller, called, sites);
    }
  }

  private Object carry(Socket from, Socket to, List<Integer> sites)
      throws IOException, InterruptedException {
    BlockingQueue<Piece> underWay = new LinkedBlockingQueue<>();
    run(() -> read(from, underWay));
    try (to) {
      to.setTcpNoDelay(true);
      for (Piece piece = underWay.take(); piece.bytes().length > 0; piece = underWay.take()) {
        Thread.sleep(Duration.ofNanos(piece.dueNanos() - System.nanoTime()));
        while (sites.contains(cutSite)) {
          Thread.sleep(10);
        }
        to.getOutputStream().write(piece.bytes());
        crossedBytes.addAndGet(piece.bytes().length);
      }
    }
    return true;
  }

  private Object read(Socket from, BlockingQueue<Piece> underWay) throws IOException {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        long dueNanos = System.nanoTime() + roundTrip.toNanos() / 2;
        underWay.add(new Piece(dueNanos, Arrays.copyOf(buffer, count)));
      }
    } finally {
      underWay.add(new Piece(0, new byte[0]));
    }
    return true;
  }

  /** A failure only ends one connection, as on any network. */
  private void run(Callable<Object> task) {
    var _ = threads.submit(task);
  }

  /** A virtual thread that is interrupted closes its socket. */
  @Override
  public void close() {
    threads.shutdownNow();
  }
}
