package skytile.publish.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.NetUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.save.access.DatedOutlook;
import skytile.save.access.DecidedExposures;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.Outlook;
import skytile.sky.Pointing;
import skytile.world.Futures;
import skytile.world.Scheduler;

/** Answers mirrors' polls for {@link FeedNews}. The control thread owns this. */
final class NewsDesk {
  private record Announced(Pointing pointing, long atNanos) {}

  /** Several polls long. A pointing is a hint, so a mirror that misses one does without it. */
  private static final Duration POINTING_LASTS = Duration.ofSeconds(3);

  private static final int MAX_POINTINGS = 3;

  /** With the longest reasons, twice as many still leave the news short enough for a mirror. */
  private static final int ENOUGH_RIDERS = 1000;

  /** All mirrors that ask within this time share one read of the waits, and of the outlook. */
  private static final Duration WAITS_LAST = Duration.ofSeconds(1);

  /** An exposure that has no wait by the time that this many follow it will never have one. */
  private static final int WAITS_AWAITED = 64;

  /** No request waits for its read of the waits, so the limit on requests does not bound them. */
  private static final int MAX_OLDER_READS = 64;

  private final Scheduler loop;
  private final LedgerClient ledger;
  private final Deque<Announced> pointings = new ArrayDeque<>();
  private final Map<Long, CompletableFuture<FeedNews.Waits>> waits = new HashMap<>();
  private Optional<CompletableFuture<Optional<DatedOutlook>>> outlook = Optional.empty();

  NewsDesk(Scheduler loop, LedgerClient ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /** It ends no poll, so that one is waiting here when the exposure's decision comes. */
  void announce(Pointing pointing) {
    pointings.add(new Announced(pointing, loop.nanoTime()));
    if (pointings.size() > MAX_POINTINGS) {
      pointings.removeFirst();
    }
  }

  CompletableFuture<FeedNews> answer(FeedNews.Poll poll, int connections) {
    if (ledger.map().isEmpty()) {
      return Futures.unavailable("the survey is not known here yet");
    }
    long askedNanos = loop.nanoTime();
    CompletableFuture<FeedNews.Waits> later = waitsAfter(poll.waitsAfter());
    CompletableFuture<Optional<DatedOutlook>> read = outlook();
    CompletableFuture<List<DecidedExposure>> next =
        poll.atOnce() ? completedFuture(List.of()) : ledger.awaitDecided(poll.after() + 1);
    return next.thenApplyAsync(
        decided -> {
          ClusterMap map = ledger.map().orElseThrow();
          pointings.removeIf(it -> loop.hasPassed(POINTING_LASTS, it.atNanos()));
          long heldMillis = NANOSECONDS.toMillis(loop.nanoTime() - askedNanos);
          Optional<DatedOutlook> told =
              ledger
                  .heardOutlook()
                  .or(() -> read.getNow(Optional.empty()))
                  .filter(it -> ledger.decided().isKnown() && isOfThisTimeline(it.outlook()));
          return new FeedNews(
              map.charter(),
              map.members().stream()
                  .filter(member -> !member.host().isEmpty())
                  .map(member -> NetUtil.toSocketAddressString(member.host(), member.port()))
                  .toList(),
              ledger.lastWord(),
              heldMillis,
              ledger.decided().last(),
              withFewRiders(decided),
              later.getNow(FeedNews.Waits.NONE), // a decision never waits for them
              pointings.stream().map(Announced::pointing).toList(),
              connections,
              ledger.nextRecipe(),
              told.map(DatedOutlook::outlook),
              Optional.of(
                  new FeedNews.Standing(
                      ledger.decided().lineage(),
                      told.flatMap(DatedOutlook::asOfNanos)
                          .map(nanos -> NANOSECONDS.toMillis(loop.nanoTime() - nanos) + 1),
                      Optional.of(FeatureLevel.CORRECTIONS)
                          .filter(ledger::surveyHas)
                          .map(FeedNews.SurveyLevel::new))));
        },
        loop);
  }

  /** One that was read before a fork must not vouch for exposures from after it. */
  private boolean isOfThisTimeline(Outlook outlook) {
    return ledger.lastTimeline().equals(Optional.of(outlook.timelines().current().id()));
  }

  private static List<DecidedExposure> withFewRiders(List<DecidedExposure> decided) {
    int count = 0;
    for (int riders = 0; count < decided.size() && riders < ENOUGH_RIDERS; count++) {
      riders += decided.get(count).exposure().riders().size();
    }
    return decided.subList(0, count);
  }

  private CompletableFuture<Optional<DatedOutlook>> outlook() {
    if (outlook.isEmpty()) {
      Optional<Long> askedNanos = Optional.of(loop.nanoTime());
      outlook =
          Optional.of(
              ledger
                  .outlook()
                  .thenApply(it -> Optional.of(new DatedOutlook(it, askedNanos)))
                  .exceptionally(_ -> Optional.empty()));
      Futures.whenDone(
          outlook.get(), () -> loop.schedule(WAITS_LAST, () -> outlook = Optional.empty()));
    }
    return outlook.orElseThrow();
  }

  private CompletableFuture<FeedNews.Waits> waitsAfter(long after) {
    long behind = ledger.decided().last() - after;
    boolean isOneTooMany =
        behind > WAITS_AWAITED && waits.size() >= MAX_OLDER_READS && !waits.containsKey(after);
    if (behind <= 0 || isOneTooMany) {
      return completedFuture(FeedNews.Waits.NONE);
    }
    return waits.computeIfAbsent(
        after,
        _ -> {
          CompletableFuture<FeedNews.Waits> read =
              ledger
                  .exposures(after + 1, 0, DecidedExposures.PAGE)
                  .thenApply(NewsDesk::waitsOf)
                  .exceptionally(_ -> FeedNews.Waits.NONE);
          Futures.whenDone(read, () -> loop.schedule(WAITS_LAST, () -> waits.remove(after)));
          return read;
        });
  }

  private static FeedNews.Waits waitsOf(List<ExposureRecord> rows) {
    List<FeedNews.Wait> known = new ArrayList<>();
    long through = 0;
    for (int i = 0; i < rows.size(); i++) {
      ExposureRecord row = rows.get(i);
      row.waitSeconds().ifPresent(seconds -> known.add(new FeedNews.Wait(row.id(), seconds)));
      if (row.waitSeconds().isPresent() || i < rows.size() - WAITS_AWAITED) {
        through = row.id();
      }
    }
    return new FeedNews.Waits(known, through);
  }
}
