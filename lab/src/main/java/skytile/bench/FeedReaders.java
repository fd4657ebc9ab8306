package skytile.bench;

import java.io.IOException;
import java.net.URI;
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
import java.util.zip.CRC32C;
import skytile.client.Endpoints;
import skytile.exposure.HistoryDigest;
import skytile.mirror.Upstream.FeedConnection;
import skytile.publish.feed.FeedMessage;
import skytile.publish.feed.FeedRequest;
import skytile.serve.feed.HttpUpstream;
import skytile.survey.Player;
import skytile.world.FolderDisk;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Stand-ins for mirrors. Each takes the feed as a mirror does, so it costs the cluster and the link
 * as much, but it only checks the digests and checksums, and builds no alert.
 */
final class FeedReaders implements AutoCloseable {
  /** As many as a mirror has by default. */
  private static final int STRIPES = 8;

  /** One stripe's share of an exposure's rows and decision. */
  private record Share(HistoryDigest digest, long checksum, long bytes) {}

  private record Arrival(Share share, long nanos) {}

  private final Path emptyFolder = Files.createTempDirectory("feed-readers");
  private final List<HttpUpstream> upstreams = new ArrayList<>();
  private final List<Stripe> stripes = new ArrayList<>();

  /** The readers are dealt to the nodes in turn, from {@code firstNode}. */
  FeedReaders(Endpoints cluster, int readers, int firstNode, long after) throws IOException {
    for (int reader = 0; reader < readers; reader++) {
      List<URI> node = cluster.only((firstNode + reader) % cluster.nodes().size()).nodes();
      HttpUpstream upstream = new HttpUpstream(node, cluster.tls(), new FolderDisk(emptyFolder));
      upstreams.add(upstream);
      for (int i = 0; i < STRIPES; i++) {
        stripes.add(
            new Stripe(
                upstream.open(new FeedRequest(after, after, i, STRIPES, FeedRequest.MAX_PADDING))));
      }
    }
    stripes.forEach(Stripe::read);
  }

  /** Waits until all have every exposure of these rounds, and reports on the timed ones. */
  List<String> finish(List<Round> rounds) throws InterruptedException, ExecutionException {
    DoubleStream.Builder waits = DoubleStream.builder();
    long bytes = 0;
    for (Round round : rounds.stream().filter(each -> !each.warmUp()).toList()) {
      for (Player.Receipt receipt : round.receipts()) {
        List<Arrival> arrivals = awaitChecked(receipt.exposureId());
        long lastNanos = arrivals.stream().mapToLong(Arrival::nanos).max().orElseThrow();
        waits.add((lastNanos - receipt.savedNanos()) / 1e9);
        bytes = Math.max(bytes, arrivals.stream().mapToLong(it -> it.share().bytes()).sum());
      }
    }
    return List.of(
        String.format(
            Locale.ROOT,
            "feed: until the last of %d readers has it, %s; up to %,d MB for all",
            upstreams.size(),
            Percentiles.of(waits.build()).in(" s"),
            bytes / 1_000_000));
  }

  private List<Arrival> awaitChecked(long id) throws InterruptedException, ExecutionException {
    List<Arrival> arrivals = new ArrayList<>();
    for (Stripe stripe : stripes) {
      arrivals.add(stripe.await(id));
    }
    Optional<HistoryDigest> digest = upstreams.getFirst().digestAsOf(id);
    for (int i = 0; i < arrivals.size(); i++) {
      Share share = arrivals.get(i).share();
      if (!digest.equals(Optional.of(share.digest()))
          || !share.equals(arrivals.get(i % STRIPES).share())) {
        throw new IllegalStateException(
            "feed reader %s got another exposure %s than the first".formatted(i / STRIPES, id));
      }
    }
    return arrivals;
  }

  @Override
  public void close() throws IOException {
    stripes.forEach(stripe -> stripe.connection.close());
    Files.delete(emptyFolder);
  }

  private static final class Stripe {
    private final FeedConnection connection;
    private final Map<Long, CompletableFuture<Arrival>> arrivals = new ConcurrentHashMap<>();
    private final CompletableFuture<Arrival> cut = new CompletableFuture<>();
    private final CRC32C checksum = new CRC32C();
    private long bytes;

    Stripe(FeedConnection connection) {
      this.connection = connection;
    }

    void read() {
      Futures.listen(connection.next(), this::take, cut::completeExceptionally);
    }

    private void take(FeedMessage message) {
      if (message instanceof FeedMessage.Rows rows) {
        checksum.reset();
        checksum.update(rows.share());
        bytes = rows.share().length;
      } else if (message instanceof FeedMessage.Decided decided) {
        checksum.update(decided.share());
        Share share =
            new Share(
                decided.exposure().digest(), checksum.getValue(), bytes + decided.share().length);
        arrival(decided.exposure().id()).complete(new Arrival(share, System.nanoTime()));
      }
      read();
    }

    private CompletableFuture<Arrival> arrival(long id) {
      return arrivals.computeIfAbsent(id, _ -> new CompletableFuture<>());
    }

    Arrival await(long id) throws InterruptedException, ExecutionException {
      try {
        return arrival(id)
            .applyToEither(cut, arrival -> arrival)
            .get(Player.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        throw new Unavailable("a feed reader still waits for exposure " + id);
      }
    }
  }
}
