package skytile.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import skytile.client.Endpoints;
import skytile.client.NodeOrder;
import skytile.client.QueryString;
import skytile.client.Subscription;

/**
 * One subscriber of a paced run. After a cut it resumes on another node, just past the last whole
 * block, and keeps trying until it is interrupted. Read its fields once its thread has ended.
 */
final class StreamFollower {
  private static final int NARROW_BUFFER_BYTES = 32 << 10;

  final Taste taste;
  final Holdings holdings;

  /** Why no node took its first request. */
  Optional<String> refusal = Optional.empty();

  /** What a node sent or answered that no node may. */
  Optional<String> fault = Optional.empty();

  int cuts;
  int laterRefusals;

  private final Endpoints cluster;
  private final int number;
  private final long until;
  private final long leaving;
  private final Unpacker unpacker;
  private final SplittableRandom random;
  private final ByteBuffer buffer;
  private final CountDownLatch hurry;
  private final NodeOrder<URI> nodes;

  /**
   * Prepares one.
   *
   * @param leaving the exposure after which it disconnects, until the hurry
   * @param hurry once it opens, slow and reconnecting readers read like the others
   */
  StreamFollower(
      Taste taste,
      int number,
      Endpoints cluster,
      long from,
      long until,
      long leaving,
      CountDownLatch hurry) {
    this.taste = taste;
    this.number = number;
    this.cluster = cluster;
    this.until = until;
    this.leaving = leaving;
    this.hurry = hurry;
    holdings = new Holdings(from, until);
    unpacker = Unpacker.of(taste, holdings);
    random = new SplittableRandom(number);
    buffer =
        ByteBuffer.allocateDirect(
            taste.group().isBulky() ? RawResponse.BUFFER_BYTES : NARROW_BUFFER_BYTES);
    // Kinds of filter go by number, and would otherwise gather on some of an even count of nodes.
    int count = cluster.nodes().size();
    int any = taste.group().isBulky() ? number : random.nextInt(count);
    String part = taste.selection().query().getOrDefault("part", "0/1");
    int first =
        Subscription.live().with("part", part).startingOn(any).startingAtItsPart(count).firstNode();
    nodes = new NodeOrder<>(cluster.nodes(), first);
  }

  /**
   * Reads to the end of its range.
   *
   * @param onAnswer is run once, when it has been taken or refused
   */
  void follow(Runnable onAnswer) {
    try (unpacker) {
      Optional<RawResponse> first;
      try {
        first = connectFirst();
      } finally {
        onAnswer.run();
      }
      if (first.isPresent()) {
        read(first.get());
        while (holdings.completeThrough() < until) {
          if (holdings.completeThrough() >= leaving) {
            hurry.await();
          }
          read(reconnect());
        }
      }
    } catch (InterruptedException _) {
      // Time is up, and the holdings say how far it came.
    } catch (RuntimeException e) {
      fault = Optional.of(e.toString());
    }
  }

  private Optional<RawResponse> connectFirst() {
    for (int tries = 0; tries < cluster.nodes().size(); tries++, nodes.moveOn()) {
      try {
        RawResponse body = connect();
        refusal = Optional.empty();
        return Optional.of(body);
      } catch (IOException e) {
        refusal = Optional.of(String.valueOf(e.getMessage()));
      }
    }
    return Optional.empty();
  }

  private RawResponse reconnect() throws InterruptedException {
    nodes.drawOthers(random, System.nanoTime());
    for (int tries = 0; ; tries++) {
      Thread.sleep(random.nextInt(Math.min(1000, 20 + 100 * tries)));
      nodes.moveOn();
      try {
        return connect();
      } catch (IOException e) {
        laterRefusals += e instanceof RawResponse.Refusal ? 1 : 0;
      }
    }
  }

  private RawResponse connect() throws IOException {
    Map<String, String> query = taste.query();
    query.put("checkpoints", "true");
    query.put("until", Long.toString(until));
    if (holdings.lastExposure() > holdings.completeThrough()) {
      query.put("after", Long.toString(unpacker.lastAlertId()));
    } else {
      query.put("from", Long.toString(holdings.completeThrough() + 1));
    }
    URI url = nodes.current();
    RawResponse body = new RawResponse(buffer);
    try {
      body.comeFrom(number, url);
      String target = "/v1/alerts?" + QueryString.encode(query);
      body.request(cluster, url, target, taste.encoding().mediaType, taste.body());
      return body;
    } catch (IOException | RuntimeException e) {
      body.close();
      throw e;
    }
  }

  /** Returns at the stream's end, at a cut, or when it chooses to leave. */
  private void read(RawResponse body) throws InterruptedException {
    long leaveNanos = System.nanoTime() + (long) (random.nextDouble(0.2, 5) * 1e9);
    try (body) {
      unpacker.begin(body);
      while (body.hasMore()) {
        int bytes = unpacker.read(body);
        if (taste.group() == Taste.Group.SLOW) {
          var _ = hurry.await((long) (bytes / taste.bytesPerSecond() * 1e9), TimeUnit.NANOSECONDS);
        } else if (hurry.getCount() > 0
            && (holdings.completeThrough() >= leaving
                || (taste.group() == Taste.Group.RECONNECTING
                    && System.nanoTime() - leaveNanos > 0))) {
          return;
        }
      }
      holdings.complete(until);
    } catch (IOException _) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      cuts++;
    }
  }
}
