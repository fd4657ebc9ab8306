package skytile.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static skytile.simulation.Timeline.MILLI;
import static skytile.simulation.Timeline.SECOND;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import skytile.world.Futures;
import skytile.world.Network;
import skytile.world.Network.Reply;

/** A network that delays, reorders, repeats and loses messages, and is cut one way or both. */
final class Links {
  private record Server(Life life, Function<byte[], CompletableFuture<Reply>> handler) {}

  /** A time for a call, or 0 to leave it alone. */
  interface Rule {
    long nanos(int from, int to, byte[] request);
  }

  private final Timeline timeline;
  private final Map<Integer, Server> servers = new HashMap<>();
  private final boolean[][] cut;
  private final long[] extraNanos;
  private final Set<Integer> narrow = new HashSet<>();
  BiConsumer<Integer, byte[]> onCall = (_, _) -> {};

  /** Says whether a call from one node to another is dropped, as a firewall would. */
  BiPredicate<Integer, Integer> dropsCalls = (_, _) -> false;

  /** How long a call takes to set out. */
  Rule heldNanos = (_, _, _) -> 0;

  /** When the connection of a call breaks, which then never arrives. */
  Rule breaksAfterNanos = (_, _, _) -> 0;

  /** The files that this node sends never arrive. */
  int narrowOutwards = -1;

  /** How long any file takes to reach a voter. */
  long fileNanos;

  /** Whether a node has found the replies of another to trickle. */
  BiPredicate<Integer, Integer> findsNarrow = (_, _) -> false;

  /** The least time from one node to another, which is long between sites. */
  ToLongBiFunction<Integer, Integer> wayNanos = (_, _) -> 0;

  /** Of the requests and replies that went from one site to another. */
  long crossedBytes;

  boolean dropsHeartbeats;
  private double mishapRate;
  private CompletableFuture<Reply> lastSaveReply = new CompletableFuture<>();

  Links(Timeline timeline, int nodes) {
    this.timeline = timeline;
    cut = new boolean[nodes][nodes];
    extraNanos = new long[nodes];
  }

  /** A node's host name is its id. */
  Network of(int node, Life life) {
    return new Network() {
      @Override
      public CompletableFuture<Reply> call(String host, int port, Lane lane, byte[] request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        onCall.accept(node, request);
        if (dropsCalls.test(node, Integer.parseInt(host))
            || (dropsHeartbeats && isNamed(request, "NodeReport"))
            || (node == narrowOutwards && isNamed(request, "PutFile"))) {
          return reply;
        }
        int to = Integer.parseInt(host);
        long untilBreak = breaksAfterNanos.nanos(node, to, request);
        if (untilBreak > 0) {
          timeline.after(
              untilBreak,
              () -> life.execute(() -> reply.completeExceptionally(new IOException("it broke"))));
          return reply;
        }
        long held = heldNanos.nanos(node, to, request);
        if (held > 0) {
          timeline.after(held, () -> send(node, life, to, request, reply));
          return reply;
        }
        lastSaveReply = isNamed(request, "SaveExposure") ? reply : lastSaveReply;
        if (fileNanos > 0 && isNamed(request, "PutFile")) {
          timeline.after(fileNanos, () -> send(node, life, Integer.parseInt(host), request, reply));
          return reply;
        }
        if (request.length > 50_000
            ? narrow.contains(Integer.parseInt(host))
            : isNamed(request, "GetFile") && narrow.contains(node)) {
          timeline.after(
              300 * SECOND, () -> send(node, life, Integer.parseInt(host), request, reply));
          return reply;
        }
        send(node, life, Integer.parseInt(host), request, reply);
        if (timeline.random.nextDouble() < mishapRate) {
          timeline.after(
              timeline.delay(3 * SECOND),
              () -> send(node, life, Integer.parseInt(host), request, new CompletableFuture<>()));
        }
        return reply;
      }

      @Override
      public double width(int other) {
        return findsNarrow.test(node, other) ? 0.1 : 1;
      }

      @Override
      public void serve(Function<byte[], CompletableFuture<Reply>> handler) {
        servers.put(node, new Server(life, handler));
      }
    };
  }

  static boolean isNamed(byte[] request, String tag) {
    return new String(request, 2, request[1], US_ASCII).equals(tag);
  }

  boolean bothWays(int one, int other) {
    return !cut[one][other] && !cut[other][one];
  }

  void cut(int from, int to) {
    cut[from][to] = from != to;
  }

  void slow(int node, long nanos) {
    extraNanos[node] = nanos;
  }

  /**
   * Bulk that is sent to this node, or that it fetches, takes minutes. Small calls are as before.
   */
  void narrow(int node) {
    narrow.add(node);
  }

  void widen() {
    narrow.clear();
  }

  /** Its caller sees a reset, though the request has arrived. */
  void breakLastSave() {
    lastSaveReply.completeExceptionally(new IOException("connection reset"));
  }

  void mishaps(double rate) {
    mishapRate = rate;
  }

  void heal() {
    Arrays.stream(cut).forEach(row -> Arrays.fill(row, false));
    Arrays.fill(extraNanos, 0);
  }

  private void send(int from, Life caller, int to, byte[] request, CompletableFuture<Reply> reply) {
    count(from, to, request);
    Runnable reset =
        () ->
            caller.execute(() -> reply.completeExceptionally(new IOException("connection reset")));
    carry(
        from,
        to,
        reset,
        () -> {
          Server server = servers.get(to);
          if (server == null || server.life().isDead()) {
            reset.run();
            return;
          }
          server
              .life()
              .execute(
                  () -> {
                    CompletableFuture<Reply> answer = server.handler().apply(request);
                    Futures.listen(answer, it -> count(to, from, it.bytes()), _ -> {});
                    Futures.listen(
                        answer,
                        bytes ->
                            carry(
                                to, from, reset, () -> caller.execute(() -> reply.complete(bytes))),
                        this::expectCancelled);
                    Futures.listen(
                        reply,
                        _ -> {},
                        _ ->
                            carry(
                                from,
                                to,
                                () -> {},
                                () -> server.life().execute(() -> answer.cancel(false))));
                  });
        });
  }

  private void count(int from, int to, byte[] message) {
    crossedBytes += wayNanos.applyAsLong(from, to) > 0 ? message.length : 0;
  }

  private void expectCancelled(Throwable failure) {
    if (!(failure instanceof CancellationException)) {
      timeline.after(
          0,
          () -> {
            throw new AssertionError("a handler's future does not fail", failure);
          });
    }
  }

  /** A lost message is never heard of again across a cut, and otherwise breaks its connection. */
  private void carry(int from, int to, Runnable reset, Runnable arrive) {
    timeline.after(
        wayNanos.applyAsLong(from, to)
            + timeline.delay(2 * MILLI + extraNanos[from] + extraNanos[to]),
        () -> {
          if (!cut[from][to]) {
            (timeline.random.nextDouble() < mishapRate ? reset : arrive).run();
          } else if (timeline.random.nextBoolean()) {
            timeline.after(3 * SECOND, reset);
          }
        });
  }
}
