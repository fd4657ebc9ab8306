package skytile.mirror;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ClusterMap;
import skytile.cluster.NoNetwork;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.follow.SurveyFollower;
import skytile.heads.HeadLog;
import skytile.limit.StreamLimits;
import skytile.mirror.feed.FeedReader;
import skytile.publish.feed.Feed;
import skytile.publish.stream.Streams;
import skytile.save.access.HeldExposures;
import skytile.save.access.LedgerClient;
import skytile.save.access.NodeReport;
import skytile.save.access.Supervision;
import skytile.save.files.Rotation;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.StoredHistory;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.save.register.StoredRegisters;
import skytile.store.replica.Pointings;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.TileSettings;
import skytile.store.shard.Store;
import skytile.world.Disk;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * One mirror's logic, wired to a world that is real or simulated. It is a node whose log is
 * elsewhere: a node's {@link SurveyFollower} in a cluster of one, whose source is an upstream's
 * feed.
 */
public final class Mirror {
  /**
   * What the logic needs of a mirror's options.
   *
   * @param connections how many carry the feed's slices, at most
   * @param keptBytes of exposure files, for mirrors that follow this one
   * @param address where it serves, as its status shows
   */
  public record Config(
      int connections,
      long keptBytes,
      TileSettings tiles,
      StreamLimits streams,
      String version,
      InetSocketAddress address) {}

  /**
   * Where a mirror's state is stored.
   *
   * @param notes for a few small files
   */
  public record Storage(Disk notes, RegisterStore register, Disk exposures, Store shards) {}

  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration PRUNE_PERIOD = Duration.ofSeconds(10);
  private static final Duration REPORT_PERIOD = Duration.ofSeconds(5);

  private final World world;
  private final Config config;
  private final MirrorRegister register;
  private final MirrorFiles files;
  private final Freshness freshness;
  private final MirrorLedger ledger;
  private final StoredHistory history;
  private final SurveyFollower follower;
  private final FeedReader reader;
  private final List<Runnable> mapListeners = new ArrayList<>();
  private Supplier<String> lackOfCatalogs = () -> "";
  private boolean isChecking;
  private String reported = "starting";

  /** Blocks while it reads the disk, and throws if that fails. */
  public Mirror(
      World world,
      Storage storage,
      HeadLog.Settings heads,
      CatalogShelf catalogs,
      Upstream upstream,
      Config config) {
    this.world = world;
    this.config = config;
    Scheduler loop = world.loop();
    DiskWrites writes = new DiskWrites(world);
    register = new MirrorRegister(world, storage, writes, upstream.register());
    files = new MirrorFiles(world, storage.exposures(), writes, register);
    history = storage.shards().history();
    freshness = new Freshness(loop, writes);
    register.onOutlook(
        () -> {
          if (register.isTimelineInferred()) {
            freshness.forgetOrders();
          }
        });
    ledger =
        new MirrorLedger(
            loop,
            register,
            freshness,
            config,
            () -> streams().longestLiveWait(),
            () -> follower().sender().lateness(),
            () -> feed().lastSaved());
    Peers peers =
        new Peers(MirrorRegister.SELF.id(), List.of(MirrorRegister.SELF), loop, new NoNetwork());
    StoredRegisters own = new StoredRegisters(world, peers, register.store());
    peers.handle(RegisterSource.GetRegisterRows.class, ask -> own.rows(ask.after(), ask.within()));
    ShardCopy.Source pages =
        upstream.pages(
            asOf ->
                ledger
                    .digestAsOf(asOf)
                    .thenApply(digest -> Lineage.of(asOf, digest.orElseThrow())));
    follower =
        new SurveyFollower(
            world,
            peers,
            new ReplicaCalls(loop, peers, register::map),
            new SurveyFollower.Source(
                ledger,
                new OwnSupervision(),
                this::heldExposures,
                _ -> true,
                Rotation.Settings.USUAL,
                files,
                new GapPages(pages, files),
                upstream::lastSaved),
            new SurveyFollower.Disks(register.keeper(), storage.shards(), heads, catalogs),
            config.tiles(),
            config.streams());
    Pointings pointings = follower.pointings();
    Intake intake = new Intake(world, register, files, follower, freshness, upstream.register());
    reader =
        new FeedReader(
            world,
            upstream,
            config.connections(),
            new FeedInbox(
                loop, register, new Kinship(register), intake, freshness, pointings::announce));
  }

  public void start() {
    Scheduler loop = world.loop();
    loop.execute(
        () -> {
          follower.tiles().start();
          register.onChange(this::advance);
          register.keeper().accept();
          loop.every(TICK, this::advance);
          checkUpstream();
          loop.every(PRUNE_PERIOD, this::prune);
          loop.every(REPORT_PERIOD, this::report);
          reader.start();
        });
  }

  /**
   * Shards that outlived part of the register wait until the feed has brought it back. If one's
   * position could not be read, that means all that the upstream has.
   */
  private void advance() {
    if (!isChecking
        && register.map().isPresent()
        && register.end().exposureId() >= history.furthest()
        && (!history.isPartial() || freshness.isNearlyReachedBy(register.end().exposureId()))) {
      isChecking = true;
      Futures.listen(
          world.loop(), history.fits(register.rows()), this::begin, _ -> isChecking = false);
    }
    observe();
  }

  private void begin(boolean shardsFit) {
    if (!shardsFit) {
      throw MirrorRegister.otherHistory(history.furthest());
    }
    register.shardsFit();
    mapListeners.forEach(Runnable::run);
    ledger.decided().begin(register.end());
  }

  private CompletableFuture<List<HeldExposures.Held>> heldExposures(
      long after, Lineage within, int maxExposures, int maxDetections) {
    return files
        .next(after, within, maxExposures, maxDetections)
        .thenApply(
            batch -> {
              if (batch.isEmpty()) {
                ledger.lacksFilesAfter(after);
                // A copy that ended before the last exposure without files would be made again.
                if (!freshness.isNearlyReachedBy(ledger.decided().last())) {
                  throw new Unavailable("the register is still being copied");
                }
              }
              return batch;
            });
  }

  /** Before the start: it is ready only while this has lately said that it lacks no catalogue. */
  public void awaitCatalogs(Supplier<String> lack) {
    lackOfCatalogs = lack;
  }

  private void observe() {
    freshness.lacksCatalogs(lackOfCatalogs.get());
    freshness.shardsRefused(follower.tiles().diskFailure());
    ledger.observe(
        ledger.decided().isKnown() ? follower.tiles().replicas() : List.of(),
        follower.tiles().areSound());
  }

  /** An upstream that is behind this mirror says nothing of the cluster's present. */
  private void checkUpstream() {
    Scheduler loop = world.loop();
    long askedNanos = loop.nanoTime();
    long end = register.end().exposureId();
    Futures.listen(
        loop,
        feed().lastSaved(),
        saved -> {
          if (saved.exposureId() >= end) {
            freshness.answered(saved.exposureId(), askedNanos);
            observe();
          }
          loop.schedule(CHECK_PERIOD, this::checkUpstream);
        },
        _ -> loop.schedule(TICK, this::checkUpstream));
  }

  private void prune() {
    long synced =
        follower.tiles().replicas().stream().mapToLong(NodeReport.Replica::synced).min().orElse(0);
    Futures.listen(
        files.prune(synced, config.keptBytes()),
        _ -> {},
        failure -> LOG.warn("old exposure files could not be deleted: {}", failure.toString()));
  }

  private void report() {
    String state = freshness.waitingFor();
    if (!state.equals(reported)) {
      reported = state;
      LOG.info("{}", state.isEmpty() ? "caught up, and serving" : state);
    }
  }

  /** How long ago the cluster last had no more than this mirror holds; empty before it ever had. */
  public Optional<Duration> age() {
    return freshness.age();
  }

  /** The rows of a lost tail may have withdrawn earlier exposures, and nothing would tell later. */
  public void requireFitForBackup() {
    if ((register.store().isTailUnread() || register.lostTail().isPending())
        && !freshness.isReady()) {
      throw new Unavailable(
          LostTail.WORDS
              + " Let it follow an upstream until it is ready. To go on without them, promote it"
              + " with --despite-damage.");
    }
  }

  public LedgerClient ledger() {
    return ledger;
  }

  public SurveyFollower follower() {
    return follower;
  }

  public ReplicaCalls replicas() {
    return follower.replicas();
  }

  public Streams streams() {
    return follower.streams();
  }

  public Feed feed() {
    return follower.feed();
  }

  private final class OwnSupervision implements Supervision {
    @Override
    public Optional<ClusterMap> map() {
      return register.map();
    }

    @Override
    public void onAnswer(Runnable listener) {
      mapListeners.add(listener);
    }

    @Override
    public void reportSoon() {
      observe();
    }

    @Override
    public long syncThrough() {
      return 0;
    }

    @Override
    public boolean isDiskNeeded() {
      return false;
    }

    @Override
    public boolean isLastReplica(int shard) {
      return false;
    }
  }
}
