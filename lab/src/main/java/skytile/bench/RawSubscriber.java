package skytile.bench;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.avro.io.BinaryData;
import org.jspecify.annotations.Nullable;
import skytile.client.Client;
import skytile.client.Container;
import skytile.client.NodeOrder;
import skytile.client.QueryString;
import skytile.client.Reply;
import skytile.client.StreamEvent;
import skytile.exposure.Ids;
import skytile.world.Unavailable;

/**
 * A subscriber that decodes nothing: it counts alerts by the headers of Avro blocks, and takes a
 * checksum of the rest. So the only alert ids that it knows are those that begin a block. After a
 * cut it resumes from the last of these, and passes over the bytes that it already has. It asks for
 * checkpoints, as our clients do, and skips their blocks.
 */
final class RawSubscriber {
  /** What comes before each alert, in the union of alerts and progress. */
  static final byte[] ALERT_BRANCH = {0};

  private static final int SYNC_BYTES = 16;
  private static final int MAX_CUTS = 50;

  /**
   * A time for which it reads nothing.
   *
   * @param exposureId it begins after a block of this exposure, or of a later one
   * @param disconnects whether it closes its connection meanwhile
   */
  record Absence(long exposureId, boolean disconnects, CountDownLatch over) {}

  private record Connection(URI node, RawResponse body) {}

  private final Client client;
  private final NodeOrder<URI> nodes;
  private final SplittableRandom random;
  private final Map<String, String> query;
  private final StreamTally tally = new StreamTally();
  private final byte[] varint = new byte[10];

  // The place in this connection's stream, which is behind the tally just after a cut.
  private long alerts;
  private long bytes;

  private volatile long markId;
  private long markAlerts;
  private long markBytes;

  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long freeNanos = System.nanoTime();
  private volatile @Nullable Connection connection;
  private @Nullable Absence absence;
  private OptionalInt addressNumber = OptionalInt.empty();

  RawSubscriber(Client client, List<URI> nodes, int firstNode, Map<String, String> query) {
    this.client = client;
    this.nodes = new NodeOrder<>(nodes, firstNode);
    random = new SplittableRandom(firstNode);
    this.query = new TreeMap<>(query);
  }

  /** That of its latest block, or 0. Any thread may ask. */
  long exposureId() {
    return Ids.exposureOf(markId);
  }

  /** For when it has stopped reading. */
  StreamTally tally() {
    return tally;
  }

  /** From now on it reads no faster than a link of this rate would carry. */
  void limitTo(double rate) {
    bytesPerSecond = rate;
  }

  /** Cuts its stream if that is on this node. Any thread may call it. */
  void leave(URI node) throws IOException {
    Connection open = connection;
    if (open != null && open.node.equals(node)) {
      open.body.close();
    }
  }

  void plan(Absence coming) {
    absence = coming;
  }

  /** From now on it connects from {@linkplain RawResponse#comeFrom an address of its own}. */
  void comeFrom(int number) {
    addressNumber = OptionalInt.of(number);
  }

  /** Reads JSON lines to their clean end. It tallies bytes as alerts, and a cut is a failure. */
  StreamTally readJson(Runnable onConnected) {
    try (RawResponse body = new RawResponse(ByteBuffer.allocateDirect(RawResponse.BUFFER_BYTES))) {
      URI node = nodes.current();
      body.get(
          client.endpoints(),
          node,
          "/v1/alerts?" + QueryString.encode(query),
          "application/x-ndjson");
      onConnected.run();
      while (body.hasMore()) {
        body.readChunk(tally::add);
        tally.reached(tally.bytes(), System.nanoTime());
      }
      return tally;
    } catch (IOException e) {
      throw new Unavailable("a JSON subscriber was cut by " + e);
    }
  }

  /** Reads to the stream's clean end. */
  StreamTally read(Runnable onConnected) throws InterruptedException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(RawResponse.BUFFER_BYTES);
    query.put("checkpoints", "true");
    for (int cuts = 0; ; cuts++, nodes.moveOn()) {
      try (RawResponse body = new RawResponse(buffer)) {
        if (markId != 0) {
          returnToMark();
        }
        URI node = nodes.current();
        connection = new Connection(node, body);
        if (addressNumber.isPresent()) {
          body.comeFrom(addressNumber.getAsInt(), node);
        }
        body.get(
            client.endpoints(),
            node,
            "/v1/alerts?" + QueryString.encode(query),
            "application/avro");
        var _ = body.readAvroHeader();
        nodes.drawOthers(random, System.nanoTime());
        onConnected.run();
        while (body.hasMore()) {
          long before = bytes;
          readBlock(body);
          pace(bytes - before);
          stayAwayIfDue(body);
        }
        return tally;
      } catch (IOException e) {
        if (cuts == MAX_CUTS) {
          throw new Unavailable("a subscriber was cut %s times, last by %s".formatted(cuts, e));
        }
        Thread.sleep(10L * cuts);
      }
    }
  }

  private void stayAwayIfDue(RawResponse body) throws IOException, InterruptedException {
    Absence due = absence;
    if (due == null || exposureId() < due.exposureId) {
      return;
    }
    absence = null;
    if (due.disconnects) {
      body.close();
    }
    due.over.await();
    if (due.disconnects) {
      throw new IOException("its own absence");
    }
  }

  private void pace(long blockBytes) throws InterruptedException {
    if (Double.isFinite(bytesPerSecond)) {
      freeNanos =
          Math.max(freeNanos, System.nanoTime()) + (long) (blockBytes / bytesPerSecond * 1e9);
      TimeUnit.NANOSECONDS.sleep(freeNanos - System.nanoTime());
    }
  }

  private void readBlock(RawResponse body) throws IOException {
    long count = body.readLong();
    long size = body.readLong();
    if (body.readLong() != ALERT_BRANCH[0]) {
      body.skip(size - ALERT_BRANCH.length + SYNC_BYTES);
      return;
    }
    markId = body.readLong();
    markAlerts = alerts;
    markBytes = bytes;
    int idBytes = BinaryData.encodeLong(markId, varint, 0);
    take(ByteBuffer.wrap(ALERT_BRANCH));
    take(ByteBuffer.wrap(varint, 0, idBytes));
    body.read(size - ALERT_BRANCH.length - idBytes, this::take);
    body.skip(SYNC_BYTES);
    alerts += count;
    tally.reached(alerts, System.nanoTime());
  }

  private void take(ByteBuffer piece) {
    int size = piece.remaining();
    int known = Math.clamp(tally.bytes() - bytes, 0, size);
    tally.add(piece.position(piece.position() + known));
    bytes += size;
  }

  private void returnToMark() throws IOException, InterruptedException {
    Reply reply = client.get("/v1/alerts/" + markId, "application/avro", Duration.ofSeconds(60));
    if (reply.status() != 200) {
      throw new Unavailable("cannot fetch the alert to resume from: " + reply);
    }
    try (Container one = new Container(new ByteArrayInputStream(reply.body()))) {
      bytes = markBytes;
      take(ByteBuffer.wrap(ALERT_BRANCH));
      take(ByteBuffer.wrap(((StreamEvent.Alert) one.nextBlock().getFirst()).bytes()));
    }
    alerts = markAlerts + 1;
    tally.reached(alerts, System.nanoTime());
    query.remove("from");
    query.put("after", Long.toString(markId));
  }
}
