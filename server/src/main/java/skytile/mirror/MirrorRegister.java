package skytile.mirror;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.publish.feed.FeedNews;
import skytile.save.access.DatedOutlook;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RegisterView;
import skytile.save.register.RegisterKeeper;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.store.replica.Tiling;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.Watch;
import skytile.world.World;

/**
 * A mirror's copy of the register, and the survey's charter. It takes only exposures whose digests
 * continue its own. The control thread owns it, and makes one change at a time. Any thread may read
 * its map and its end.
 */
final class MirrorRegister {
  static final Member SELF = new Member(0, "", 0, "", true);

  private final Disk disk;
  private final DiskWrites writes;
  private final RegisterKeeper keeper;
  private final LostTail lostTail;
  private final MirrorOutlook outlook;
  private final Predicate<Charter> fitsData;
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile Optional<ClusterMap> map = Optional.empty();
  private Optional<CompletableFuture<Void>> charterWritten = Optional.empty();
  private boolean doShardsFit;

  /** Blocks while it reads the disk. */
  MirrorRegister(World world, Mirror.Storage storage, DiskWrites writes, RegisterSource upstream) {
    this.disk = storage.notes();
    this.writes = writes;
    load(storage.register());
    lostTail = new LostTail(storage);
    outlook = new MirrorOutlook(world.loop(), disk, storage.register(), writes);
    keeper = new RegisterKeeper(world, storage.register(), upstream);
    Optional<Charter> stored = CharterFile.read(disk);
    fitsData = stored.isPresent() ? _ -> true : CharterEvidence.read(storage);
    stored.ifPresent(it -> Tiling.require(storage.shards(), it));
    stored.ifPresent(this::found);
  }

  /** A tail that cannot be read stays in place until the upstream has given rows past the pages. */
  private static void load(RegisterStore store) {
    var _ =
        Notes.attempt(
            "tail",
            () -> {
              store.load();
              return Optional.of(store);
            });
    if (!store.isListed()) {
      store.load(); // without its folder's listing, the register would seem to be empty
    }
  }

  /** One member, which holds every shard. It is empty until the survey's charter is known. */
  Optional<ClusterMap> map() {
    return map;
  }

  Lineage end() {
    return store().end();
  }

  /** Empty while it is not known. */
  Optional<Outlook> outlook() {
    return outlook.asOf(end().exposureId());
  }

  /** As {@link MirrorOutlook#hear}, once it is on disk. */
  CompletableFuture<Boolean> hear(int nextRecipe, DatedOutlook theirs) {
    boolean isKnown = outlook.hear(nextRecipe, theirs, end().exposureId());
    return outlook.sync().thenRun(watch()::signal).thenApply(_ -> isKnown);
  }

  Optional<Long> timeline() {
    return outlook.timeline();
  }

  /** Whether only its rows name its timeline, which may then not be the cluster's. */
  boolean isTimelineInferred() {
    return outlook.isTimelineInferred();
  }

  void onOutlook(Runnable listener) {
    outlook.onStored(listener);
  }

  LostTail lostTail() {
    return lostTail;
  }

  /** Hears that the shards are of this register's history. */
  void shardsFit() {
    doShardsFit = true;
    settleLostTail();
  }

  private void settleLostTail() {
    if (doShardsFit && lostTail.isPending() && end().exposureId() >= lostTail.decisions().last()) {
      var _ = writes.persist(lostTail::settle);
    }
  }

  RegisterKeeper keeper() {
    return keeper;
  }

  RegisterStore store() {
    return keeper.store();
  }

  /**
   * Needs the charter. An exposure can come with its wait while an earlier one's is on the way.
   * That wait is not shown yet, or a mirror of this one would give the earlier one's up.
   */
  RegisterView rows() {
    RegisterView all = keeper.view(charter().matchRadiusArcsec());
    return new RegisterView(
        all.origin(),
        all.lastDecided(),
        query -> {
          long published = store().publishedThrough();
          return all.read(query)
              .thenApply(
                  rows -> rows.stream().map(it -> it.id() <= published ? it : noWait(it)).toList());
        });
  }

  private static DecidedExposure noWait(DecidedExposure row) {
    return new DecidedExposure(row.exposure().withWait(OptionalDouble.empty()), row.digest());
  }

  Watch watch() {
    return keeper.watch();
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
    keeper.onChange(listener);
  }

  /** Takes the upstream's charter, or throws {@link BadInput} if this mirror has another. */
  CompletableFuture<Void> meet(Charter charter) {
    found(charter);
    listeners.forEach(Runnable::run);
    if (charterWritten.isEmpty()) { // several upstreams are met at once, and one write serves all
      charterWritten =
          Optional.of(
              outlook
                  .sync()
                  .thenCompose(_ -> writes.persist(() -> CharterFile.write(disk, charter()))));
    }
    return charterWritten.get();
  }

  private void found(Charter theirs) {
    Charter wanted =
        new Charter(theirs.tileOrder(), theirs.matchRadiusArcsec(), theirs.shards(), 1);
    if (map.isEmpty()) {
      BadInput.require(
          fitsData.test(wanted),
          ("this mirror has lost its charter, and what it holds does not fit its upstream's, which"
                  + " is %s. Nothing was deleted. Check --url, or give another --dir.")
              .formatted(wanted));
      List<Integer> self = List.of(SELF.id());
      map =
          Optional.of(
              new ClusterMap(
                  1,
                  wanted,
                  List.of(SELF),
                  self,
                  Collections.nCopies(wanted.shards(), self),
                  FeatureLevel.OWN));
    }
    BadInput.require(
        charter().equals(wanted),
        ("this mirror holds a survey with %s, but its upstream has %s. Nothing was deleted."
                + " Check --url, or give another --dir.")
            .formatted(charter(), wanted));
  }

  Charter charter() {
    return map.orElseThrow().charter();
  }

  /** Throws {@link BadInput} unless these come next, and this release can build their alerts. */
  void requireNext(List<DecidedExposure> exposures) {
    HistoryDigest digest = end().digest().orElse(rows().origin());
    long before = end().exposureId();
    for (DecidedExposure next : exposures) {
      requireKnownRecipe(next.exposure());
      digest = digest.then(next.exposure());
      if (!digest.equals(next.digest()) || lostTail.decisions().contradict(before, next)) {
        throw otherHistory(next.id());
      }
      before = next.id();
    }
  }

  private static void requireKnownRecipe(ExposureRecord exposure) {
    BadInput.require(
        exposure.recipe() >= 1 && exposure.recipe() <= Recipe.NEWEST,
        ("exposure %s has alert recipe %s, which this release does not know. Nothing was deleted."
                + " Upgrade this mirror, and start it again.")
            .formatted(exposure.id(), exposure.recipe()));
  }

  static BadInput otherHistory(long exposureId) {
    return new BadInput(
        ("the upstream's history differs from this mirror's by exposure %s: it is another survey,"
                + " or it has given up exposures. Nothing was deleted, since this may be their only"
                + " copy. To keep them, start the mirror without --url and take a backup. To follow"
                + " the upstream from the last exposure in common, start it once with --rewind.")
            .formatted(exposureId));
  }

  /**
   * Adds exposures that have passed {@link #requireNext}. They count only once they are on disk,
   * since a mirror has no log to give them back after a kill.
   */
  CompletableFuture<Void> add(List<RegisterRow> rows) {
    Runnable append =
        () -> {
          lostTail.note();
          store().appendSynced(rows);
        };
    long previous = end().exposureId();
    return outlook
        .expect(previous, rows)
        .thenCompose(_ -> writes.persist(append))
        .thenRun(() -> outlook.took(previous, rows))
        .thenRun(keeper::noteAppended)
        .thenRun(this::settleLostTail);
  }

  /** Waits come in order, so an exposure that has none before one that has will never have one. */
  void setWaits(List<FeedNews.Wait> waits) {
    keeper.publish(
        waits.stream()
            .collect(
                Collectors.toMap(
                    FeedNews.Wait::exposureId, FeedNews.Wait::seconds, (first, _) -> first)),
        waits.stream().mapToLong(FeedNews.Wait::exposureId).max().orElse(0));
    keeper.syncSoon();
  }
}
