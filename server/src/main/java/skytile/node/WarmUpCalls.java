package skytile.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import skytile.cluster.ByShard;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.transport.TlsNetwork;
import skytile.owner.AlertKeys;
import skytile.owner.AlertSource.Order;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Calls a private port of the loopback address, so that the JIT has compiled the messages' codec,
 * TLS and the sockets, which a {@link WarmUp} never reaches. The more nodes there are, the more of
 * a row's way lies there, and the fewer rows each node has to learn from.
 */
final class WarmUpCalls {
  /** Asks for its own orders back. */
  record Echo(List<Order> orders) implements Request.Live<ByShard<Order>> {}

  /** The optimizing compiler takes a method after 5,000 calls, or more while it is busy. */
  private static final int ROUNDS = 2000;

  private static final int CALLS_A_ROUND = 4;

  private WarmUpCalls() {}

  static void play(NodeIdentity identity, Duration limit)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    CompletableFuture<?> bug = new CompletableFuture<>();
    try (RealWorld threads = new RealWorld("rehearsal-", bug::completeExceptionally);
        TlsNetwork network = TlsNetwork.onLoopback(identity)) {
      World world = threads.world();
      Peers peers = new Peers(0, List.of(), world.loop(), network);
      String host = InetAddress.getLoopbackAddress().getHostAddress();
      peers.learn(List.of(new Member(0, host, network.port() - 1, "", true)));
      peers.handle(
          Echo.class,
          echo ->
              ByShard.of(
                  echo.orders(),
                  Order::shard,
                  order -> CompletableFuture.supplyAsync(() -> order, world.delivery())));
      for (int first = 0; first < ROUNDS * CALLS_A_ROUND; first += CALLS_A_ROUND) {
        var answers =
            Futures.all(
                IntStream.range(first, first + CALLS_A_ROUND)
                    .mapToObj(call -> peers.call(0, peers.encode(echo(call)), Timeouts.LOST))
                    .toList());
        CompletableFuture.anyOf(answers, bug).get(deadlineNanos - System.nanoTime(), NANOSECONDS);
      }
    }
  }

  /** Most are small, and some take several frames. */
  private static Echo echo(int call) {
    int rows = call % 61 == 0 ? 4000 : call % 37;
    AlertKeys keys = new AlertKeys(new long[rows], new long[rows], new int[rows]);
    return new Echo(Collections.nCopies(1 + call % 3, new Order(call % 300, keys)));
  }
}
