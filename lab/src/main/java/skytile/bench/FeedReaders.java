package skytile.bench;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.DoubleStream;
import org.apache.commons.io.file.PathUtils;
import skytile.client.Endpoints;
import skytile.cluster.Charter;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.mirror.feed.FeedListener;
import skytile.mirror.feed.FeedReader;
import skytile.node.RealWorld;
import skytile.publish.feed.FeedNews;
import skytile.save.access.QuorumContact;
import skytile.serve.feed.HttpUpstream;
import skytile.serve.feed.PresentHistory;
import skytile.sky.Pointing;
import skytile.survey.Player;
import skytile.wire.Envelope;
import skytile.wire.Wire;
import skytile.world.FolderDisk;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Stand-ins for mirrors. Each follows the feed with a mirror's own client, so it costs the cluster
 * and the link as much, but it only checks the digests and checksums, and builds no alert.
 */
final class FeedReaders implements AutoCloseable {
  /** What came of one exposure. */
  private record Delivery(
      HistoryDigest digest, int rowsChecksum, int decisionChecksum, long bytes) {}

  private record Arrival(Delivery delivery, int detections, long nanos) {}

  private final Path folder = Files.createTempDirectory("feed-readers");
  private final List<StandIn> standIns = new ArrayList<>();
  private final CompletableFuture<Arrival> broken = new CompletableFuture<>();
  private final HttpUpstream cluster;

  /**
   * Starts them.
   *
   * @param relays what they follow in place of the cluster, if any
   */
  FeedReaders(Endpoints nodes, List<URI> relays, int readers, long after) throws IOException {
    cluster = new HttpUpstream(nodes.nodes(), nodes.tls(), new FolderDisk(folder));
    for (int reader = 0; reader < readers; reader++) {
      FolderDisk disk = new FolderDisk(Files.createDirectory(folder.resolve("reader-" + reader)));
      List<URI> urls = relays.isEmpty() ? nodes.nodes() : relays;
      standIns.add(new StandIn(new HttpUpstream(urls, nodes.tls(), disk), after));
    }
  }

  /** Waits until all have every exposure of these rounds, and reports on the timed ones. */
  List<String> finish(List<Round> rounds) throws InterruptedException, ExecutionException {
    DoubleStream.Builder slowest = DoubleStream.builder();
    DoubleStream.Builder each = DoubleStream.builder();
    long bytes = 0;
    long detections = 0;
    for (Round round : rounds.stream().filter(it -> !it.warmUp()).toList()) {
      for (Player.Receipt receipt : round.receipts()) {
        List<Arrival> arrivals = awaitChecked(receipt.exposureId());
        double[] waits =
            arrivals.stream()
                .mapToDouble(it -> (it.nanos() - receipt.savedNanos()) / 1e9)
                .toArray();
        DoubleStream.of(waits).forEach(each);
        slowest.add(DoubleStream.of(waits).max().orElseThrow());
        bytes += arrivals.getFirst().delivery().bytes();
        detections += arrivals.getFirst().detections();
      }
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "feed: until the last of %d readers has it, %s; until each has it, %s; %.1f bytes a"
                + " detection",
            standIns.size(),
            Percentiles.of(slowest.build()).in(" s"),
            Percentiles.of(each.build()).in(" s"),
            (double) bytes / Math.max(1, detections)));
  }

  private List<Arrival> awaitChecked(long id) throws InterruptedException, ExecutionException {
    List<Arrival> arrivals = new ArrayList<>();
    for (StandIn standIn : standIns) {
      arrivals.add(standIn.await(id));
    }
    Optional<HistoryDigest> digest = PresentHistory.among(cluster).digestAsOf(id);
    for (int i = 0; i < arrivals.size(); i++) {
      Delivery delivery = arrivals.get(i).delivery();
      if (!digest.equals(Optional.of(delivery.digest()))
          || !delivery.equals(arrivals.getFirst().delivery())) {
        throw new IllegalStateException(
            "feed reader %s got another exposure %s than the first".formatted(i, id));
      }
    }
    return arrivals;
  }

  @Override
  public void close() throws IOException {
    standIns.forEach(StandIn::close);
    PathUtils.deleteDirectory(folder);
  }

  private final class StandIn implements FeedListener {
    private final RealWorld threads = new RealWorld("feed-reader-", broken::completeExceptionally);
    private final World world = threads.world();
    private final Map<Long, CompletableFuture<Arrival>> arrivals = new ConcurrentHashMap<>();
    private final FeedReader reader;
    private long last;
    private int rowsChecksum;
    private int rowsBytes;

    StandIn(HttpUpstream upstream, long after) {
      last = after;
      reader = new FeedReader(world, upstream, FeedReader.DEFAULT_CONNECTIONS, this);
      world.loop().execute(reader::start);
    }

    @Override
    public CompletableFuture<Void> rows(ExposureRecord exposure, byte[] file) {
      rowsChecksum = checksumOf(file);
      rowsBytes = file.length;
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> decided(DecidedExposure exposure, byte[] file) {
      Delivery delivery =
          new Delivery(exposure.digest(), rowsChecksum, checksumOf(file), rowsBytes + file.length);
      last = exposure.id();
      arrival(last)
          .complete(new Arrival(delivery, exposure.exposure().detections(), System.nanoTime()));
      return completedFuture(null);
    }

    private static int checksumOf(byte[] file) {
      if (!Envelope.isIntact(file)) {
        throw new Wire.Malformed("a file fails its checksum");
      }
      return ByteBuffer.wrap(file).getInt();
    }

    @Override
    public CompletableFuture<Void> listed(List<DecidedExposure> exposures) {
      last = exposures.getLast().id();
      exposures.forEach(
          it ->
              arrival(it.id())
                  .completeExceptionally(
                      new Unavailable("a feed reader came too late for exposure " + it.id())));
      return completedFuture(null);
    }

    @Override
    public long last() {
      return last;
    }

    @Override
    public long waitsThrough() {
      return 0;
    }

    @Override
    public CompletableFuture<Void> meet(Charter charter) {
      return completedFuture(null);
    }

    @Override
    public void hear(QuorumContact word) {}

    @Override
    public void expect(FeedNews news, long sentNanos) {}

    @Override
    public void trouble(String why) {}

    @Override
    public void pointed(Pointing pointing) {}

    @Override
    public void waits(List<FeedNews.Wait> waits) {}

    private CompletableFuture<Arrival> arrival(long id) {
      return arrivals.computeIfAbsent(id, _ -> new CompletableFuture<>());
    }

    Arrival await(long id) throws InterruptedException, ExecutionException {
      try {
        return arrival(id)
            .applyToEither(broken, arrival -> arrival)
            .get(Player.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        throw new Unavailable("a feed reader still waits for exposure " + id);
      }
    }

    void close() {
      CompletableFuture.runAsync(reader::close, world.loop()).join();
      threads.close();
    }
  }
}
