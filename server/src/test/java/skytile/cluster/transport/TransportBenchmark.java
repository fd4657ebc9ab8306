package skytile.cluster.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import skytile.buffer.AlertBytes;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.node.Ports;
import skytile.wire.Wire;
import skytile.world.Network.Lane;
import skytile.world.Network.Reply;

/**
 * Times one loopback connection, with both ends in this JVM. Its arguments are a scratch folder,
 * and how alerts travel: {@code enclosed} or as {@code arrays}.
 */
final class TransportBenchmark {
  private static final String HOST = "127.0.0.1";
  private static final int REPLY_BYTES = 4 << 20;
  private static final int ALERT_BYTES = 32 << 10;
  private static final int STREAMS = 4;
  private static final int REPLIES_A_STREAM = 200;

  private TransportBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path dir = Path.of(args[0]);
    NodeIdentity identity = Authority.create(dir).issue(0, List.of(), dir);
    int port = Ports.freeBase(1);
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
    AlertBytes bulk = alertsOf(new byte[REPLY_BYTES]);
    boolean isEnclosed = args[1].equals("enclosed");
    Addressee self = new Addressee(UUID.randomUUID(), 0);
    try (TlsNetwork server = new TlsNetwork(address, identity, self);
        TlsNetwork client = new TlsNetwork(address, identity, self)) {
      server.serve(
          request ->
              completedFuture(
                  request.length == 0 ? replyOf(bulk, isEnclosed) : new Reply(request)));
      for (int round = 0; round < 4; round++) {
        double idleMillis = pings(client, port, new CompletableFuture<>())[1];
        double gigabytes = 1e-9 * STREAMS * REPLIES_A_STREAM * REPLY_BYTES;
        long start = System.nanoTime();
        double startCpu = coreSeconds();
        CompletableFuture<Void> done =
            CompletableFuture.allOf(
                IntStream.range(0, STREAMS)
                    .mapToObj(_ -> fetch(client, port, REPLIES_A_STREAM))
                    .toArray(CompletableFuture[]::new));
        double[] busy = pings(client, port, done);
        done.get();
        System.out.printf(
            "%.2f GB/s, %.2f core-s a GB; ping ms: idle p99 %.2f, busy p50 %.2f p99 %.2f%n",
            gigabytes / ((System.nanoTime() - start) * 1e-9),
            (coreSeconds() - startCpu) / gigabytes,
            idleMillis,
            busy[0],
            busy[1]);
      }
    }
  }

  private static Reply replyOf(AlertBytes alerts, boolean isEnclosed) {
    if (isEnclosed) {
      return new Reply(new byte[0], List.of(alerts.retain()));
    }
    ByteBuffer all = ByteBuffer.allocate(REPLY_BYTES);
    IntStream.range(0, alerts.size()).forEach(row -> alerts.copy(row, all));
    return new Reply(Wire.encode(byte[].class, all.array()));
  }

  private static AlertBytes alertsOf(byte[] all) {
    var alerts = new AlertBytes.Builder(REPLY_BYTES / ALERT_BYTES, REPLY_BYTES);
    for (int at = 0; at < REPLY_BYTES; at += ALERT_BYTES) {
      alerts.begin(ALERT_BYTES).put(all, at, ALERT_BYTES);
      alerts.end();
    }
    return alerts.build();
  }

  private static CompletableFuture<Void> fetch(TlsNetwork client, int port, int left) {
    return left == 0
        ? completedFuture(null)
        : client
            .call(HOST, port, Lane.CONTROL, new byte[0])
            .thenCompose(
                reply -> {
                  if (reply.enclosures().isEmpty()) {
                    alertsOf(Wire.decode(byte[].class, reply.bytes())).release();
                  }
                  reply.discard();
                  return fetch(client, port, left - 1);
                });
  }

  /** The median and 99th percentile of up to 500 round trips, in milliseconds. */
  private static double[] pings(TlsNetwork client, int port, CompletableFuture<?> until)
      throws Exception {
    double[] millis = new double[500];
    int count = 0;
    while (count < millis.length && !until.isDone()) {
      long start = System.nanoTime();
      client.call(HOST, port, Lane.CONTROL, new byte[16]).get();
      millis[count++] = (System.nanoTime() - start) * 1e-6;
      Thread.sleep(1);
    }
    Arrays.sort(millis, 0, count);
    return new double[] {millis[count / 2], millis[count * 99 / 100]};
  }

  private static double coreSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() * 1e-3;
  }
}
