package skytile.publish.feed;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.LedgerClient;
import skytile.sky.Pointing;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * The public feed of a node or a mirror, from which a mirror builds the same alerts: news of what
 * is decided, and each exposure's rows and decision as immutable files. Mirrors pull both, so a
 * sender keeps nothing about one but its open requests. Any thread may call.
 */
public final class Feed {
  /** The answer to a request for slices. */
  public sealed interface Answer {
    /**
     * The file exists.
     *
     * @param file gives it from memory, or reads it again. It is called for each piece that is
     *     sent, so that slow readers cannot fill the heap
     */
    record Found(FileHead head, Supplier<CompletableFuture<byte[]>> file) implements Answer {}

    /** No files are kept from that exposure up to this id. Their detections come in pages. */
    record Gone(long through) implements Answer {}

    /** The request was held for its whole time. */
    record NotYet() implements Answer {}
  }

  private static final int FILE_OVERHEAD_BYTES = 512;
  private static final int ROW_BYTES = 22;
  private static final int DECISION_BYTES = 6;

  /** For all mirrors together, though each may have one. More would collapse on a full uplink. */
  private static final int CONNECTIONS = 256;

  /** More than this many fill the link for long enough to delay the cluster's own messages. */
  private static final int FEW_MIRRORS = 8;

  /**
   * Answers that come this often serve as heartbeats. Cubic keeps a connection's window only while
   * it has sent something within its retransmission timeout, which is over 200 ms.
   */
  private static final Duration KEEPING_WINDOWS = Duration.ofMillis(100);

  /** After this long without an exposure, the telescope has probably stopped. */
  private static final Duration NIGHT_GAP = Duration.ofMinutes(2);

  private final Scheduler loop;
  private final NewsDesk news;
  private final FeedFiles files;
  private final Supplier<CompletableFuture<LastSaved>> readLastSaved;
  private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);
  private Optional<CompletableFuture<LastSaved>> nextRead = Optional.empty();

  /**
   * Prepares to serve.
   *
   * @param readLastSaved a quorum read of the cluster's last saved exposure
   */
  public Feed(
      World world,
      LedgerClient ledger,
      ExposureFiles files,
      Supplier<CompletableFuture<LastSaved>> readLastSaved) {
    loop = world.loop();
    news = new NewsDesk(loop, ledger);
    this.files = new FeedFiles(world, ledger.decided(), files);
    this.readLastSaved = readLastSaved;
  }

  /**
   * Answers a poll, within about a second.
   *
   * @param mirrors how many follow this sender
   */
  public CompletableFuture<FeedNews> news(FeedNews.Poll poll, int mirrors) {
    int connections = Math.clamp(CONNECTIONS / Math.max(1, mirrors), 1, FeedNews.MAX_CONNECTIONS);
    return Futures.on(loop, () -> news.answer(poll, connections));
  }

  /**
   * Finds a file, and holds the request until it exists. Rows go out as soon as they are saved,
   * unless so many mirrors want them that they would delay the decision.
   *
   * @param forgetsWindows whether this machine's kernel forgets the window of an idle connection
   * @param hasLeft whether the mirror has closed its connection
   */
  public CompletableFuture<Answer> file(
      SliceRange wanted, int mirrors, boolean forgetsWindows, BooleanSupplier hasLeft) {
    return Futures.on(
        loop,
        () -> {
          boolean areFew = mirrors <= FEW_MIRRORS;
          Duration hold =
              forgetsWindows && areFew && files.hasAdvancedWithin(NIGHT_GAP)
                  ? KEEPING_WINDOWS
                  : wanted.kind().hold();
          return wanted.kind() == SliceRange.Kind.ROWS && areFew
              ? files.savedRows(wanted.after(), hold, hasLeft)
              : files.decided(wanted.after(), wanted.kind(), hold, hasLeft);
        });
  }

  /**
   * The cluster's last saved exposure, by a quorum read that begins after this call. However many
   * ask, one read is under way at a time.
   */
  public CompletableFuture<LastSaved> lastSaved() {
    return Futures.on(
        loop,
        () -> {
          if (nextRead.isEmpty()) {
            nextRead =
                Optional.of(lastRead.handle((_, _) -> true).thenComposeAsync(_ -> read(), loop));
          }
          return nextRead.get();
        });
  }

  private CompletableFuture<LastSaved> read() {
    nextRead = Optional.empty();
    CompletableFuture<LastSaved> read = readLastSaved.get();
    lastRead = read;
    return read;
  }

  /** Takes a checked decision as another feed sent it, so that it need not be coded again. */
  public void passOn(DecidedExposure entry, byte[] coded) {
    files.keepDecision(entry, coded);
  }

  /** Passes a pointing on to every mirror. For the control thread alone. */
  public void announce(Pointing pointing) {
    news.announce(pointing);
  }

  /** About the size of the file of its rows. */
  public static long rowsBytes(ExposureRecord exposure) {
    return FILE_OVERHEAD_BYTES + (long) exposure.detections() * ROW_BYTES + exposure.extraBytes();
  }

  /** About the size of the file of its decision. */
  public static long decisionBytes(ExposureRecord exposure) {
    return FILE_OVERHEAD_BYTES + (long) exposure.detections() * DECISION_BYTES;
  }
}
