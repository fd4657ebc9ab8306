package skytile.cluster.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.cluster.security.Authority;
import skytile.cluster.security.NodeIdentity;
import skytile.node.Ports;
import skytile.world.Futures;
import skytile.world.Network.Lane;
import skytile.world.Network.Reply;
import skytile.world.Unavailable;

class TlsNetworkTest {
  private static final String HOST = "127.0.0.1";
  private static final UUID CLUSTER = new UUID(1, 2);
  private static final byte[] HELLO = {1, 2, 3};

  @TempDir Path dir;
  private final int port = Ports.freeBase(1);
  private final List<AutoCloseable> opened = new ArrayList<>();
  private NodeIdentity member;
  private TlsNetwork client;

  @BeforeEach
  void makeCertificates() throws IOException {
    member = Authority.create(dir).issue(0, List.of(), dir.resolve("member"));
    client = network(member);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @Test
  void aCallForAnotherNodeOrFromAnotherClusterNeverReachesTheHandler() throws Exception {
    AtomicInteger handled = new AtomicInteger();
    serve(request -> CompletableFuture.completedFuture(new byte[handled.incrementAndGet()]));
    TlsNetwork old =
        new TlsNetwork(new InetSocketAddress(0), member, new Addressee(new UUID(3, 4), 0));
    opened.add(old);

    for (byte[] request : List.of(HELLO, new byte[1 << 20])) {
      assertThatThrownBy(client.call(2, HOST, port, Lane.CONTROL, request)::join)
          .hasMessageContainingAll("for node 2", "this is node 1");
      assertThatThrownBy(old.call(1, HOST, port, Lane.CONTROL, request)::join)
          .hasMessageContaining("this is node 1 of cluster " + CLUSTER);
    }

    assertThat(bytes(client.call(1, HOST, port, Lane.CONTROL, HELLO)).join()).hasSize(1);
  }

  @Test
  void eachOfManyCallsGetsItsOwnReplyWhileOthersAreCancelled() throws Exception {
    serve(CompletableFuture::completedFuture);
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      byte[] request = new byte[i == 200 ? 100 << 20 : random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(request);
      requests.add(request);
      replies.add(bytes(client.call(HOST, port, Lane.CONTROL, request)));
      int other = random.nextInt(3 * replies.size());
      if (other < replies.size() && other != 200) {
        replies.get(other).cancel(false);
      }
    }
    for (int i = 0; i < requests.size(); i++) {
      if (!replies.get(i).isCancelled()) {
        assertThat(replies.get(i).get(60, SECONDS)).isEqualTo(requests.get(i));
      }
    }
  }

  @Test
  void aHandlerLearnsThatItsCallerHasGivenUpOrGone() throws Exception {
    BlockingQueue<CompletableFuture<byte[]>> answers = new LinkedBlockingQueue<>();
    serve(
        _ -> {
          CompletableFuture<byte[]> answer = new CompletableFuture<>();
          answers.add(answer);
          return answer;
        });
    CompletableFuture<byte[]> call = bytes(client.call(HOST, port, Lane.CONTROL, HELLO));
    CompletableFuture<byte[]> givenUp = answers.take();
    var _ = bytes(client.call(HOST, port, Lane.CONTROL, HELLO));
    CompletableFuture<byte[]> gone = answers.take();

    call.cancel(false);
    assertThatThrownBy(() -> givenUp.get(60, SECONDS)).isInstanceOf(CancellationException.class);
    assertThat(gone).isNotDone();
    client.close();
    assertThatThrownBy(() -> gone.get(60, SECONDS)).isInstanceOf(CancellationException.class);
  }

  @Test
  void callsFailWhileThePeerIsDownAndWorkOnceItIsBack() throws Exception {
    assertUnavailable(bytes(client.call(HOST, port, Lane.CONTROL, HELLO)), "refused");
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    TlsNetwork server =
        serve(
            _ -> {
              arrived.complete(null);
              return new CompletableFuture<>();
            });
    CompletableFuture<byte[]> unanswered = bytes(client.call(HOST, port, Lane.CONTROL, HELLO));
    arrived.get(60, SECONDS);
    server.close();
    assertUnavailable(unanswered, "cannot call");
    serve(CompletableFuture::completedFuture);
    assertThat(bytes(client.call(HOST, port, Lane.CONTROL, HELLO)).get(60, SECONDS))
        .isEqualTo(HELLO);
  }

  @Test
  void aLinkThatFallsSilentIsReplacedButASlowAnswerIsAwaited() throws Exception {
    CompletableFuture<byte[]> slowAnswer = new CompletableFuture<>();
    serve(request -> request.length == 0 ? slowAnswer : completedFuture(request));
    CompletableFuture<byte[]> slow = bytes(client.call(HOST, port, Lane.CONTROL, new byte[0]));
    AtomicBoolean cut = new AtomicBoolean();
    int relay = relay(_ -> cut.get());
    assertThat(bytes(client.call(HOST, relay, Lane.CONTROL, HELLO)).get(60, SECONDS))
        .isEqualTo(HELLO);

    cut.set(true);
    assertUnavailable(bytes(client.call(HOST, relay, Lane.CONTROL, HELLO)), "cannot call");
    assertUnavailable(bytes(client.call(HOST, relay, Lane.CONTROL, HELLO)), "silent");
    cut.set(false);
    assertThat(bytes(client.call(HOST, relay, Lane.CONTROL, HELLO)).get(60, SECONDS))
        .isEqualTo(HELLO);
    slowAnswer.complete(HELLO);
    assertThat(slow.get(60, SECONDS)).isEqualTo(HELLO);
  }

  @Test
  void aSmallCallDoesNotWaitBehindBulkThatIsStuckOnItsWay() throws Exception {
    serve(CompletableFuture::completedFuture);
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    int relay =
        relay(
            carried -> {
              if (carried > 200_000) {
                stuck.complete(null);
              }
              return carried > 200_000;
            });
    CompletableFuture<byte[]> bulk =
        bytes(client.call(HOST, relay, Lane.CONTROL, new byte[1 << 20]));
    stuck.get(60, SECONDS);

    assertThat(bytes(client.call(HOST, relay, Lane.CONTROL, HELLO)).get(60, SECONDS))
        .isEqualTo(HELLO);
    assertThat(bulk).isNotCompleted();
  }

  @ParameterizedTest
  @EnumSource(names = {"SAVING", "DELIVERY", "QUERIES"})
  void noOtherLaneWaitsBehindALargeReplyThatIsStuck(Lane busy) throws Exception {
    serve(request -> completedFuture(request.length == 0 ? new byte[1 << 20] : request));
    CompletableFuture<Void> stuck = new CompletableFuture<>();
    int relay =
        relay(
            carried -> {
              if (carried > 200_000) {
                stuck.complete(null);
              }
              return carried > 200_000;
            });
    CompletableFuture<byte[]> bulk = bytes(client.call(HOST, relay, busy, new byte[0]));
    stuck.get(60, SECONDS);

    for (Lane other : EnumSet.complementOf(EnumSet.of(busy))) {
      assertThat(bytes(client.call(HOST, relay, other, HELLO)).get(60, SECONDS)).isEqualTo(HELLO);
    }
    assertThat(bulk).isNotCompleted();
  }

  @Test
  void anotherClustersNodeIsNeitherHeardNorTrusted() throws Exception {
    AtomicInteger heard = new AtomicInteger();
    Function<byte[], CompletableFuture<byte[]>> counting =
        request -> completedFuture(new byte[heard.incrementAndGet()]);
    Path other = dir.resolve("other");
    NodeIdentity foreign = Authority.create(other).issue(0, List.of(), other);
    NodeIdentity trusting = new NodeIdentity(member.ca(), foreign.certificate(), foreign.key());

    TlsNetwork server = serve(counting);
    assertUnavailable(
        bytes(network(trusting).call(HOST, port, Lane.CONTROL, HELLO)), "cannot call");
    server.close();
    network(trusting).serve(request -> counting.apply(request).thenApply(Reply::new));
    assertUnavailable(bytes(client.call(HOST, port, Lane.CONTROL, HELLO)), "SSLHandshakeException");
    assertThat(heard).hasValue(0);
  }

  @Test
  void aClockThatIsBeforeTheCertificatesKeepsNoNodeOut() throws Exception {
    Path early = dir.resolve("early");
    Instant nextYear = Instant.now().plus(Duration.ofDays(365));
    NodeIdentity node = Authority.create(early, nextYear).issue(0, List.of(), early);
    network(node).serve(request -> completedFuture(new Reply(request)));
    assertThat(bytes(network(node).call(HOST, port, Lane.CONTROL, HELLO)).get(60, SECONDS))
        .isEqualTo(HELLO);
  }

  @Test
  void aNodeWhoseReplyTricklesIsKnownToBeNarrow() throws Exception {
    serve(_ -> completedFuture(new byte[2 << 20]));
    int relay =
        relay(
            _ -> {
              LockSupport.parkNanos(Duration.ofMillis(15).toNanos());
              return false;
            });
    assertThat(client.width(1)).isOne();

    client.call(1, HOST, relay, Lane.DELIVERY, HELLO).get(60, SECONDS);

    assertThat(client.width(1)).isLessThan(0.1);
    assertThat(client.width(2)).isOne();
  }

  @Test
  void aKnockIsAnsweredForAFrozenProcessAndNotForADeadOne() throws Exception {
    Duration limit = Duration.ofMinutes(1);
    try (var _ = new ServerSocket(port, 0, InetAddress.ofLiteral(HOST))) {
      assertThat(client.knock(HOST, port, limit).get()).isTrue();
    }
    assertThat(client.knock(HOST, port, limit).get()).isFalse();
    assertThat(client.knock("[not an address]", port, limit).get()).isFalse();
  }

  @Test
  void aHostWithNoAddressIsUnavailable() {
    assertUnavailable(
        bytes(client.call("[not an address]", port, Lane.CONTROL, HELLO)), "Unresolved");
  }

  private static void assertUnavailable(CompletableFuture<byte[]> reply, String reason) {
    assertThatThrownBy(() -> reply.get(60, SECONDS))
        .cause()
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining(reason);
  }

  private TlsNetwork network(NodeIdentity identity) throws IOException {
    TlsNetwork network =
        new TlsNetwork(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
            identity,
            new Addressee(CLUSTER, 1));
    opened.add(network);
    return network;
  }

  private static CompletableFuture<byte[]> bytes(CompletableFuture<Reply> reply) {
    return mapped(reply, Reply::bytes);
  }

  /** Cancelling the result cancels the source. */
  private static <A, B> CompletableFuture<B> mapped(
      CompletableFuture<A> source, Function<A, B> map) {
    CompletableFuture<B> result = source.thenApply(map);
    Futures.whenDone(result, () -> source.cancel(false));
    return result;
  }

  private TlsNetwork serve(Function<byte[], CompletableFuture<byte[]>> handler) throws IOException {
    TlsNetwork server = network(member);
    server.serve(request -> mapped(handler.apply(request), Reply::new));
    return server;
  }

  /**
   * A port that leads to the server, and swallows every byte while cut, which may depend on the
   * bytes that its connection has carried that way. It closes nothing.
   */
  private int relay(LongPredicate cut) throws IOException {
    ServerSocket door = new ServerSocket();
    door.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
    opened.add(door);
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                while (true) {
                  Socket near = door.accept();
                  Socket far = new Socket(door.getInetAddress(), port);
                  Thread.ofVirtual().start(() -> copy(near, far, cut));
                  Thread.ofVirtual().start(() -> copy(far, near, cut));
                }
              } catch (IOException closed) {
                // The test is over.
              }
            });
    return door.getLocalPort();
  }

  private static void copy(Socket from, Socket to, LongPredicate cut) {
    byte[] bytes = new byte[8192];
    try (InputStream in = from.getInputStream()) {
      long carried = 0;
      for (int count = in.read(bytes); count > 0; count = in.read(bytes)) {
        carried += count;
        to.getOutputStream().write(bytes, 0, cut.test(carried) ? 0 : count);
      }
    } catch (IOException closed) {
      // One end gave up on the link.
    }
  }
}
