package skytile.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import skytile.alert.Recipe;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Timeouts;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Rider;
import skytile.publish.feed.LastSaved;
import skytile.save.access.ClusterStatus;
import skytile.save.access.DatedOutlook;
import skytile.save.access.DecidedExposures;
import skytile.save.access.Lapse;
import skytile.save.access.LedgerClient;
import skytile.save.access.NodeReport;
import skytile.save.access.QuorumContact;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.LoggedWithdrawal;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RegisterView;
import skytile.save.ledger.RowQuery;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.Timelines;
import skytile.save.ledger.Watermarks;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.Watch;

/**
 * A mirror's register, as the ledger that tiles, streams, look-ups and routes read. The register
 * may be far ahead of the tiles, so readers are told of the last exposure that all shards hold.
 */
final class MirrorLedger implements LedgerClient {
  private static final Duration LONG_POLL = Duration.ofSeconds(1);
  private static final Duration WAIT_FOR_EXPOSURE = Duration.ofSeconds(3);

  /** Readers wait for tiles that trail the register, unless they have done so for this long. */
  private static final Duration WAIT_FOR_TILES = Timeouts.SILENT;

  private final Scheduler loop;
  private final MirrorRegister register;
  private final Freshness freshness;
  private final Mirror.Config config;
  private final DecidedExposures decided;
  private final Watch watch;

  /** How long live subscribers have been waiting for alerts that the tiles hold. */
  private final Supplier<Duration> liveWait;

  private final Supplier<Duration> lateness;

  /** A quorum read of the cluster's last saved exposure. */
  private final Supplier<CompletableFuture<LastSaved>> lastSaved;

  /** After a start, the tiles can reach this exposure from the mirror's own files. */
  private long replayThrough;

  private long levelNanos;
  private volatile int currentShards;
  private volatile int backlog;

  MirrorLedger(
      Scheduler loop,
      MirrorRegister register,
      Freshness freshness,
      Mirror.Config config,
      Supplier<Duration> liveWait,
      Supplier<Duration> lateness,
      Supplier<CompletableFuture<LastSaved>> lastSaved) {
    this.lastSaved = lastSaved;
    this.liveWait = liveWait;
    this.lateness = lateness;
    this.loop = loop;
    this.register = register;
    this.freshness = freshness;
    this.config = config;
    decided = new DecidedExposures(loop, this::poll);
    watch = new Watch(loop);
    replayThrough = register.end().exposureId();
    levelNanos = loop.nanoTime();
  }

  /** For the control thread. */
  void observe(List<NodeReport.Replica> replicas, boolean areSound) {
    freshness.observe(replicas, areSound);
    currentShards = (int) replicas.stream().filter(NodeReport.Replica::current).count();
    backlog = register.store().countAfter(freshness.published());
    if (freshness.published() >= register.end().exposureId()) {
      levelNanos = loop.nanoTime();
    }
    watch.signal();
  }

  /** Says that some shard is at this exposure, and that the next one's files are not here. */
  void lacksFilesAfter(long exposureId) {
    replayThrough = Math.min(replayThrough, exposureId);
  }

  /** Its own map has this release's level, and a mirror is upgraded before its cluster. */
  @Override
  public boolean surveyHas(int featureLevel) {
    return freshness.clusterLevel() >= featureLevel;
  }

  @Override
  public boolean mayTrail() {
    return true;
  }

  @Override
  public CompletableFuture<Boolean> catchUpPast(long exposureId) {
    if (!freshness.isInTouch()) {
      return Futures.unavailable(freshness.whyBehind());
    }
    return Futures.within(
            loop,
            Timeouts.ANSWER,
            lastSaved.get().copy(),
            () -> "this mirror's upstream does not say how far the cluster is")
        .thenComposeAsync(
            saved ->
                reach(saved.exposureId())
                    .thenCombine(hearOfColumns(saved), (_, _) -> saved.exposureId() > exposureId)
                    .thenCombine(hearOfTimeline(saved), (hadMore, _) -> hadMore),
            loop);
  }

  private CompletableFuture<Void> reach(long exposureId) {
    return await(watch, () -> freshness.published() >= exposureId, "exposure " + exposureId);
  }

  private CompletableFuture<Void> hearOfColumns(LastSaved saved) {
    return await(
        register.watch(),
        () ->
            saved.columnsMark().isEmpty()
                || saved
                    .columnsMark()
                    .equals(register.outlook().map(it -> it.edition().columnsMark())),
        "the cluster's columns");
  }

  private CompletableFuture<Void> hearOfTimeline(LastSaved saved) {
    return await(
        register.watch(),
        () ->
            register.outlook().stream()
                .filter(it -> it.timelines().current().id() == saved.timeline())
                .anyMatch(
                    it ->
                        new SurveyDeclarations(it.declarations()).last()
                            >= saved.lastDeclaration()),
        "the cluster's timeline and declarations");
  }

  private static CompletableFuture<Void> await(Watch changes, BooleanSupplier hasIt, String what) {
    return changes
        .until(hasIt, WAIT_FOR_EXPOSURE)
        .thenAccept(
            met -> {
              if (!met) {
                throw new Unavailable("this mirror does not have " + what + " yet");
              }
            });
  }

  /**
   * The last exposure that all shards hold. A subscriber may have alerts of the next one a moment
   * sooner, so this waits for tiles that are being appended to.
   */
  private CompletableFuture<Long> held() {
    long end = register.end().exposureId();
    return watch
        .until(
            () -> freshness.published() >= end || loop.hasPassed(WAIT_FOR_TILES, levelNanos),
            WAIT_FOR_TILES)
        .thenApply(
            _ -> {
              long held = freshness.published();
              if (held < replayThrough) {
                throw new Unavailable(
                    "this mirror is reading its files, up to exposure " + replayThrough);
              }
              if (held == 0 && !freshness.isReady()) {
                throw new Unavailable("no exposure is whole here yet: " + freshness.whyBehind());
              }
              return held;
            });
  }

  private CompletableFuture<List<DecidedExposure>> poll(long after) {
    return register
        .watch()
        .until(() -> register.end().exposureId() > after, LONG_POLL)
        .thenCompose(
            _ ->
                register
                    .rows()
                    .read(RowQuery.between(after, Long.MAX_VALUE, DecidedExposures.PAGE)))
        .exceptionallyCompose(
            _ -> register.watch().until(() -> false, LONG_POLL).thenApply(_ -> List.of()));
  }

  private <T> CompletableFuture<T> read(Function<RegisterView, CompletableFuture<T>> reader) {
    return Futures.on(
        loop,
        () -> {
          if (register.map().isEmpty()) {
            throw new Unavailable("there is no survey here yet: " + freshness.whyBehind());
          }
          return reader.apply(register.rows());
        });
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return read(
        _ ->
            freshness.isFit()
                ? completedFuture(lastStatus())
                : Futures.unavailable(freshness.whyBehind()));
  }

  @Override
  public CompletableFuture<ClusterStatus> ownStatus() {
    return freshDecided().thenApply(held -> status(new Watermarks(held, held, held, 0)));
  }

  @Override
  public ClusterStatus lastStatus() {
    return status(lastWatermarks());
  }

  /** The mirror is its own leader for as long as it may stream. */
  private ClusterStatus status(Watermarks watermarks) {
    ClusterStatus.Node self =
        new ClusterStatus.Node(
            new Member(
                MirrorRegister.SELF.id(),
                config.address().getHostString(),
                config.address().getPort(),
                "",
                true),
            false,
            map().map(known -> known.charter().shards()).orElse(0),
            true,
            freshness.waitingFor(),
            Optional.of(config.version()),
            false,
            lateness.get().toMillis() / 1e3);
    int current = currentShards;
    double waitSeconds = liveWait.get().toMillis() / 1e3;
    int leader = freshness.isFit() ? MirrorRegister.SELF.id() : -1;
    return new ClusterStatus(
        watermarks,
        leader,
        List.of(self),
        new ClusterStatus.Tiles(current, 0, self.shards() - current),
        new ClusterStatus.Flow(waitSeconds, waitSeconds, true));
  }

  @Override
  public Watermarks lastWatermarks() {
    long published = freshness.published();
    long last = register.end().exposureId();
    return new Watermarks(last, last, published, backlog);
  }

  @Override
  public Optional<QuorumContact> lastWord() {
    return freshness.wordToPassOn();
  }

  @Override
  public void requireFitToStream(long until) {
    if (until > freshness.published() && !freshness.isFit()) {
      throw new Unavailable(freshness.whyBehind());
    }
  }

  @Override
  public List<Lapse> lapses() {
    return freshness.lapses();
  }

  @Override
  public boolean isBehind() {
    return !freshness.isReady();
  }

  @Override
  public boolean isStale(long asOf) {
    return isBehind() || !freshness.wasLatelyAll(asOf);
  }

  @Override
  public CompletableFuture<Long> freshDecided() {
    return read(_ -> held());
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> exposures(
      long fromId, double fromMjd, double untilMjd, int limit) {
    return read(rows -> rows.records(RowQuery.within(fromId, fromMjd, untilMjd, limit)));
  }

  @Override
  public CompletableFuture<Optional<HistoryDigest>> digestAsOf(long exposureId, Lineage within) {
    return read(rows -> rows.digestAsOf(exposureId, within));
  }

  @Override
  public CompletableFuture<List<ExposureRecord>> latestPublished(int limit) {
    return read(rows -> rows.records(RowQuery.latest(freshness.published(), limit)));
  }

  @Override
  public CompletableFuture<Outlook> outlook() {
    return read(_ -> completedFuture(knownOutlook()));
  }

  private Outlook knownOutlook() {
    return register
        .outlook()
        .orElseThrow(
            () ->
                new Unavailable(
                    "this mirror has no whole file register/outlook, so an upstream must give it"
                        + " the survey's columns, withdrawals and timelines: "
                        + freshness.whyBehind()));
  }

  @Override
  public Optional<DatedOutlook> heardOutlook() {
    Optional<Long> asOfNanos = freshness.ordersNanos();
    return register.outlook().map(it -> new DatedOutlook(it, asOfNanos));
  }

  @Override
  public CompletableFuture<List<LoggedWithdrawal>> withdrawals(long first, long last) {
    return read(
        _ -> {
          List<Rider> heard = knownOutlook().waiting();
          return register
              .keeper()
              .riders(register.end().exposureId())
              .thenApply(
                  carried -> {
                    // A rider's row is on disk a moment before the rider stops waiting.
                    Set<String> taken =
                        carried.stream()
                            .map(it -> it.rider().identity())
                            .collect(Collectors.toSet());
                    List<Rider> waiting =
                        heard.stream().filter(it -> !taken.contains(it.identity())).toList();
                    return LoggedWithdrawal.among(carried, waiting, first, last);
                  });
        });
  }

  @Override
  public CompletableFuture<Timelines> timelines() {
    return outlook().thenApply(Outlook::timelines);
  }

  @Override
  public Optional<Long> lastTimeline() {
    return register.timeline();
  }

  @Override
  public void onTimeline(Runnable listener) {
    loop.execute(() -> register.onOutlook(listener));
  }

  /** An upstream of a later release may name one that this mirror will stop at. */
  @Override
  public int nextRecipe() {
    return Math.min(
        Recipe.NEWEST, register.outlook().map(it -> it.edition().recipe()).orElse(Recipe.NEWEST));
  }

  @Override
  public CompletableFuture<ClusterMap> freshMap() {
    return read(_ -> completedFuture(map().orElseThrow()));
  }

  @Override
  public Optional<ClusterMap> map() {
    return register.map();
  }

  @Override
  public DecidedExposures decided() {
    return decided;
  }
}
