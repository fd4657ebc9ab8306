package skytile.follow;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.heads.HeadLog;
import skytile.limit.MemoryShare;
import skytile.limit.StreamLimits;
import skytile.owner.AlertSource;
import skytile.owner.PageSource;
import skytile.owner.Screener;
import skytile.publish.chunk.KnownWithdrawals;
import skytile.publish.feed.ExposureFiles;
import skytile.publish.feed.Feed;
import skytile.publish.feed.LastSaved;
import skytile.publish.lookup.TileLookups;
import skytile.publish.objects.ObjectScans;
import skytile.publish.objects.SentHeads;
import skytile.publish.pull.StreamSubscriptions;
import skytile.publish.pull.Subscriptions;
import skytile.publish.send.OwnLink;
import skytile.publish.send.StreamSender;
import skytile.publish.stream.Streams;
import skytile.save.access.HeldExposures;
import skytile.save.access.LedgerClient;
import skytile.save.access.SliceService;
import skytile.save.access.Supervision;
import skytile.save.files.Rotation;
import skytile.save.register.RegisterKeeper;
import skytile.spool.SpoolFiles;
import skytile.store.objects.ObjectTables;
import skytile.store.objects.Standpoints;
import skytile.store.objects.TableRoom;
import skytile.store.objects.TableUpkeep;
import skytile.store.replica.Pointings;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.TileOwner;
import skytile.store.replica.TileSettings;
import skytile.store.replica.WaitingFields;
import skytile.store.shard.Store;
import skytile.world.World;

/**
 * All that comes after a decision: tiles that follow the decided exposures, and the streams,
 * look-ups and feed that are served from them. A node and a mirror run the same one, and differ in
 * its {@link Source}.
 */
public final class SurveyFollower {
  /**
   * Where decided exposures come from: a cluster's log, or an upstream's feed.
   *
   * @param held the exposures that this process can cut into slices
   * @param heldKeepsUp whether those have kept up within a time; if not, the voters are asked
   * @param files for the mirrors that follow this process
   * @param pages of the shards, for exposures whose files are gone
   * @param lastSaved a quorum read of the cluster's last saved exposure
   */
  public record Source(
      LedgerClient ledger,
      Supervision supervision,
      HeldExposures held,
      Predicate<Duration> heldKeepsUp,
      Rotation.Settings rotation,
      ExposureFiles files,
      ShardCopy.Source pages,
      Supplier<CompletableFuture<LastSaved>> lastSaved) {}

  /** What it keeps on disk. */
  public record Disks(
      RegisterKeeper register, Store shards, HeadLog.Settings heads, CatalogShelf catalogs) {}

  private final Peers peers;
  private final ReplicaCalls replicas;
  private final LedgerClient ledger;
  private final SliceService slices;
  private final TileOwner tiles;
  private final Pointings pointings;
  private final Streams streams;
  private final StreamSender sender;
  private final Feed feed;
  private final TableRoom objectTables;
  private final HeadLog heads;
  private final PageSource pages;
  private final SpoolFiles spool;
  private final CatalogShelf catalogs;

  public SurveyFollower(
      World world,
      Peers peers,
      ReplicaCalls replicas,
      Source source,
      Disks disks,
      TileSettings settings,
      StreamLimits limits) {
    this.peers = peers;
    this.replicas = replicas;
    ledger = source.ledger();
    catalogs = disks.catalogs();
    slices = new SliceService(peers, source.held());
    tiles =
        new TileOwner(
            world,
            peers,
            replicas,
            source.pages(),
            source.supervision(),
            ledger,
            source.heldKeepsUp(),
            source.rotation(),
            disks.register(),
            disks.shards(),
            settings);
    pointings = new Pointings(world, peers, ledger::map, tiles.shards());
    WaitingFields waiting = new WaitingFields(world.loop(), ledger, pointings::expect);
    ledger.decided().onAdvance(() -> waiting.advance(ledger.decided().last()));
    KnownWithdrawals.serve(peers, disks.register());
    TileLookups.serve(peers, tiles.shards(), world.queries());
    AlertSource alerts = new AlertSource(world, peers, tiles.shards());
    objectTables =
        new TableRoom(disks.shards().scratch(), disks.shards()::spareBytes, TableRoom.Sizes.USUAL);
    spool =
        new SpoolFiles(
            disks.shards().scratch(), disks.shards()::spareBytes, world.loop(), world.delivery());
    streams = new Streams(world, ledger, replicas, limits, spool);
    heads =
        new HeadLog(
            disks.heads(),
            tiles.shards().register()::continues,
            disks.shards()::spareBytes,
            MemoryShare.HEAD_PAGES.bytes(),
            world.loop(),
            world.delivery().shareOf(HeadLog.class));
    pages =
        new PageSource(
            world, peers, ledger, replicas, tiles.shards(), alerts, heads, streams::recipeOf);
    new Screener(world, peers, ledger, tiles.shards(), heads, alerts.longCurves(), catalogs);
    serveObjects(world);
    sender = new StreamSender(world, limits, new OwnLink(world.loop(), peers, ledger::map));
    feed = new Feed(world, ledger, source.files(), source.lastSaved());
    var _ = pointings.listen(feed::announce);
  }

  private void serveObjects(World world) {
    ObjectTables tables = new ObjectTables(objectTables);
    Standpoints standpoints = new Standpoints(tiles.shards(), new SentHeads(heads));
    TableUpkeep upkeep =
        new TableUpkeep(
            world, tiles.shards(), tables, standpoints, () -> ledger.map().map(this::held));
    ledger.decided().onAdvance(() -> upkeep.onDecided(ledger.decided().last()));
    new ObjectScans(world, peers, tiles.shards(), tables, standpoints, catalogs, upkeep::hurry);
  }

  private TableUpkeep.Held held(ClusterMap map) {
    return new TableUpkeep.Held(map.shardsOf(peers.self()), replicas.shardsAskedFirst(map));
  }

  public TableRoom objectTables() {
    return objectTables;
  }

  public SpoolFiles spool() {
    return spool;
  }

  public CatalogShelf catalogs() {
    return catalogs;
  }

  public HeadLog heads() {
    return heads;
  }

  public PageSource pages() {
    return pages;
  }

  public Peers peers() {
    return peers;
  }

  public ReplicaCalls replicas() {
    return replicas;
  }

  public LedgerClient ledger() {
    return ledger;
  }

  public SliceService slices() {
    return slices;
  }

  public TileOwner tiles() {
    return tiles;
  }

  public Pointings pointings() {
    return pointings;
  }

  public StreamSender sender() {
    return sender;
  }

  public Streams streams() {
    return streams;
  }

  public Subscriptions subscriptions() {
    return new StreamSubscriptions(streams, MemoryShare.KAFKA_READ_AHEAD.bytes());
  }

  public Feed feed() {
    return feed;
  }
}
