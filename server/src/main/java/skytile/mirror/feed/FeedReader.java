package skytile.mirror.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Charter;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Ids;
import skytile.limit.MemoryShare;
import skytile.mirror.feed.Download.Outcome;
import skytile.publish.feed.Feed;
import skytile.publish.feed.FeedNews;
import skytile.publish.feed.SliceRange;
import skytile.save.access.DecidedExposures;
import skytile.save.access.QuorumContact;
import skytile.sky.Pointing;
import skytile.wire.Wire;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Follows the feed of several upstreams at once, and hands its exposures on in order.
 *
 * <p>Only the news says what was decided. Files may come from any upstream and through any cache,
 * and count only if they match it. One that does not is pulled again under a name that no cache has
 * seen, from one upstream at a time, so that a single bad source cannot spoil every try.
 *
 * <p>The control thread owns this. A {@link BadInput} is thrown on that thread, and so stops the
 * mirror.
 */
public final class FeedReader {
  /** Enough that a stock kernel's first windows carry an ordinary exposure in two round trips. */
  public static final int DEFAULT_CONNECTIONS = 24;

  /** The two files of one exposure. */
  private record Files(Download rows, Download decision) {
    List<Download> both() {
      return List.of(rows, decision);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
  private static final Duration HEDGE_PERIOD = Duration.ofMillis(10);

  /** A mirror that is behind pulls so many exposures at once, within the bytes. */
  private static final int WINDOW = 16;

  private static final long WINDOW_BYTES = MemoryShare.FEED_WINDOW.bytes();

  /** It hears of about so many exposures ahead, so that a far link lists them without a pause. */
  private static final int HEARD_OF = 4 * DecidedExposures.PAGE;

  /** Longer than upstreams repeat a pointing, so that none circles among mirrors. */
  private static final Duration POINTING_REMEMBERED = Duration.ofSeconds(10);

  private final World world;
  private final Scheduler loop;
  private final FeedSources sources;
  private final FeedListener listener;
  private final UpstreamLinks links;

  /** The decided exposures past {@link #taken} that have been heard of. */
  private final Deque<DecidedExposure> decided = new ArrayDeque<>();

  /** By the exposure that they come after. */
  private final NavigableMap<Long, Files> pulls = new TreeMap<>();

  private final Map<Pointing, Long> pointedNanos = new HashMap<>();
  private long taken;
  private long goneThrough;
  private long waitsThrough;
  private int retries;
  private boolean hasGivenRows;

  /** Whether files were found to be gone, and it has not had all that it heard of since. */
  private boolean hasLostFiles;

  private boolean isHandingOn;
  private boolean isHedging;

  /**
   * Prepares to follow.
   *
   * @param connections how many carry slices, from all upstreams together, unless those allow fewer
   */
  public FeedReader(World world, FeedSources sources, int connections, FeedListener listener) {
    this.world = world;
    loop = world.loop();
    this.sources = sources;
    this.listener = listener;
    links = new UpstreamLinks(world, sources, connections, new Inbox(), listener::trouble);
  }

  public void start() {
    taken = listener.last();
    tick();
  }

  private void tick() {
    links.tend();
    advance();
    loop.schedule(Timeouts.HEARTBEAT, this::tick);
  }

  private void advance() {
    plan();
    handOn();
    if (!pulls.isEmpty()) {
      List<DataConnection> connections = connections();
      pulls.values().stream()
          .flatMap(files -> files.both().stream())
          .filter(download -> download.isDue() || !links.areOpening())
          .forEach(download -> download.deal(connections));
    }
    if (!isHedging) {
      hedge();
    }
  }

  /** Only the next exposure is hedged, since the others' slices wait behind it anyway. */
  private void hedge() {
    List<Download> due =
        Optional.ofNullable(pulls.get(taken)).map(Files::both).orElse(List.of()).stream()
            .filter(it -> it.isOpen() && it.isDue())
            .toList();
    isHedging = !due.isEmpty();
    if (isHedging) {
      List<DataConnection> connections = connections();
      due.forEach(download -> download.hedge(connections));
      loop.schedule(HEDGE_PERIOD, this::hedge);
    }
  }

  private List<DataConnection> connections() {
    List<UpstreamLink> usable = links.usable();
    return links.connections(
        retries == 0 || usable.isEmpty() ? usable : List.of(usable.get(retries % usable.size())));
  }

  /**
   * Pulls the exposures that are known. Once those are here it posts the requests for the next one,
   * which upstreams hold until it exists. Posted earlier, they would block the hedges.
   */
  private void plan() {
    long after = taken;
    long bytes = 0;
    int room = retries == 0 ? WINDOW : 1;
    boolean areAllHere = true;
    for (DecidedExposure next : decided) {
      if (next.id() <= goneThrough || room-- == 0 || bytes > WINDOW_BYTES) {
        return;
      }
      for (Download download : pull(after).both()) {
        download.expect(next.exposure());
        areAllHere &= download.isWhole();
      }
      bytes += Feed.rowsBytes(next.exposure()) + Feed.decisionBytes(next.exposure());
      after = next.id();
    }
    if (areAllHere && retries == 0) {
      Files _ = pull(after);
    }
  }

  private Files pull(long after) {
    return pulls.computeIfAbsent(
        after,
        _ -> {
          String tag = retries == 0 ? "" : Long.toHexString(world.random().nextLong());
          return new Files(
              new Download(loop, after, SliceRange.Kind.ROWS, tag),
              new Download(loop, after, SliceRange.Kind.DECISION, tag));
        });
  }

  private void handOn() {
    DecidedExposure next = decided.peekFirst();
    Files files = pulls.get(taken);
    if (isHandingOn) {
      return;
    }
    if (next != null && next.id() <= goneThrough) {
      List<DecidedExposure> gone =
          decided.stream()
              .takeWhile(it -> it.id() <= goneThrough)
              .limit(DecidedExposures.PAGE)
              .toList();
      step(() -> listener.listed(gone), () -> took(gone.getLast().id()));
    } else if (files != null) {
      (hasGivenRows && !isSpoilt(files.rows()) ? files.decision() : files.rows())
          .outcome()
          .ifPresent(outcome -> handOn(outcome, Optional.ofNullable(next)));
    }
  }

  private static boolean isSpoilt(Download download) {
    return !download.isOpen() && !download.isWhole();
  }

  private void handOn(Outcome outcome, Optional<DecidedExposure> next) {
    if (outcome instanceof Outcome.Whole rows && !hasGivenRows) {
      step(() -> listener.rows(rows.exposure(), rows.file()), () -> hasGivenRows = true);
    } else if (next.isPresent()) {
      DecidedExposure entry = next.get();
      switch (outcome) {
        case Outcome.Whole decision ->
            step(() -> listener.decided(entry, decision.file()), () -> took(entry.id()));
        case Outcome.Gone(long through) -> {
          // At the oldest files that an upstream keeps, a slow mirror would lose them for ever.
          goneThrough = Math.max(through, hasLostFiles ? decided.getLast().id() : entry.id());
          hasLostFiles = true;
          dropPulls(goneThrough);
          handOn();
        }
        case Outcome.Failed(String why) -> retry(why);
      }
    }
  }

  private void step(Supplier<CompletableFuture<Void>> step, Runnable then) {
    isHandingOn = true;
    Futures.listen(
        loop,
        Futures.attempt(step),
        _ -> {
          isHandingOn = false;
          then.run();
          advance();
        },
        why -> retry(passing(why)));
  }

  /** Gives the cause of a failure that may pass, and throws any other. */
  private static String passing(Throwable why) {
    return switch (why) {
      case BadInput fatal -> throw fatal;
      case Unavailable _, Wire.Malformed _ -> String.valueOf(why.getMessage());
      default -> throw new IllegalStateException("following the feed failed", why);
    };
  }

  private void took(long exposureId) {
    retries = 0;
    moveTo(exposureId);
    hasLostFiles &= !decided.isEmpty();
  }

  private void moveTo(long exposureId) {
    taken = exposureId;
    dropPulls(exposureId);
    while (!decided.isEmpty() && decided.getFirst().id() <= exposureId) {
      decided.removeFirst();
    }
  }

  /** Drops the pulls of the exposures up to this one. */
  private void dropPulls(long through) {
    hasGivenRows = false;
    Map<Long, Files> old = pulls.headMap(through, false);
    old.values().forEach(files -> files.both().forEach(Download::close));
    old.clear();
  }

  /**
   * Once every upstream has been tried, the cluster may have given the exposure up, so the news is
   * then read again too.
   */
  private void retry(String why) {
    String trouble = "the exposure after %s is pulled again: %s".formatted(taken, why);
    listener.trouble(trouble);
    moveTo(listener.last()); // it may have taken some of a list
    dropPulls(Long.MAX_VALUE);
    goneThrough = 0;
    isHandingOn = false;
    if (retries++ == 0) {
      LOG.warn("{}", trouble);
    }
    if (retries <= links.usable().size()) {
      advance();
    } else {
      decided.clear();
      isHandingOn = true;
      loop.schedule(UpstreamLink.PAUSE, () -> isHandingOn = false);
    }
  }

  private final class Inbox implements UpstreamLink.Reader {
    @Override
    public long heardOf() {
      return decided.isEmpty() ? taken : decided.getLast().id();
    }

    @Override
    public boolean hasRoom() {
      return decided.size() < HEARD_OF;
    }

    /** Without room, it asks only for the rest of the news. */
    @Override
    public FeedNews.Poll nextPoll(boolean atOnce) {
      waitsThrough = Math.max(waitsThrough, listener.waitsThrough());
      long after = hasRoom() ? heardOf() : Ids.MAX_EXPOSURE;
      return new FeedNews.Poll(taken, after, waitsThrough, atOnce);
    }

    @Override
    public CompletableFuture<Void> meet(Charter charter) {
      return listener.meet(charter);
    }

    @Override
    public void take(
        UpstreamLink link, FeedNews.Poll poll, FeedNews news, Optional<QuorumContact> word) {
      sources.learn(link.url, news.addresses());
      if (poll.atOnce()) {
        links.greeted(link);
      }
      if (poll.after() <= heardOf()) {
        long last = heardOf();
        news.decided().stream().filter(it -> it.id() > last).forEach(decided::add);
      }
      listener.expect(news, link.sentNanos(news));
      word.ifPresent(listener::hear);
      takeWaits(news.waits());
      pointedNanos.values().removeIf(nanos -> loop.hasPassed(POINTING_REMEMBERED, nanos));
      for (Pointing pointing : news.pointings()) {
        if (pointedNanos.putIfAbsent(pointing, loop.nanoTime()) == null) {
          listener.pointed(pointing);
        }
      }
      advance();
    }

    private void takeWaits(FeedNews.Waits waits) {
      long through = Math.min(waits.through(), taken);
      List<FeedNews.Wait> fresh =
          waits.known().stream()
              .filter(wait -> wait.exposureId() > waitsThrough && wait.exposureId() <= through)
              .toList();
      waitsThrough = Math.max(waitsThrough, through);
      if (!fresh.isEmpty()) {
        listener.waits(fresh);
      }
    }

    @Override
    public void failed(UpstreamLink link, Throwable why) {
      links.leave(link, passing(why));
      advance();
    }

    @Override
    public void trouble(UpstreamLink link, String why) {
      links.trouble(link, why);
    }

    @Override
    public void advance() {
      FeedReader.this.advance();
    }
  }
}
