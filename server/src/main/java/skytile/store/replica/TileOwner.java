package skytile.store.replica;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.save.access.LedgerClient;
import skytile.save.access.LocalTiles;
import skytile.save.access.NodeReport;
import skytile.save.access.Supervision;
import skytile.save.files.Rotation;
import skytile.save.register.RegisterKeeper;
import skytile.store.shard.Store;
import skytile.world.World;

/** A node's part as an owner of tiles: it keeps its replicas up with the log, whole and served. */
public final class TileOwner implements LocalTiles {
  private final Shards shards;
  private final Repairs repairs;
  private final Assignments assignments;
  private final ShardMaintenance maintenance;

  private final List<Integer> onDisk;
  private boolean started;

  public TileOwner(
      World world,
      Peers peers,
      ReplicaCalls replicas,
      ShardCopy.Source pages,
      Supervision heartbeat,
      LedgerClient ledger,
      Predicate<Duration> ownLogWasLedWithin,
      Rotation.Settings rotation,
      RegisterKeeper register,
      Store store,
      TileSettings settings) {
    shards = new Shards(world.loop(), register);
    register.onChange(shards::registerChanged);
    shards.onReadError(new ReadErrors(world, shards)::suspect);
    repairs = new Repairs(world, ledger, pages, store, shards);
    assignments = new Assignments(peers, world, ledger, store, shards, repairs);
    maintenance =
        new ShardMaintenance(
            world, store, shards, settings, heartbeat::syncThrough, heartbeat::isDiskNeeded);
    onDisk = store.shards();
    SliceSource source =
        new SliceSource(
            peers,
            replicas,
            new Rotation(world.loop(), peers, ledger::map, rotation),
            ownLogWasLedWithin);
    Follower follower =
        new Follower(
            world,
            ledger.decided(),
            source,
            shards,
            settings.maxUnflushedBytes(),
            heartbeat::isLastReplica);
    HistoryProofs proofs =
        new HistoryProofs(peers, world, ledger, replicas, shards, store.scratch());
    heartbeat.onAnswer(() -> heartbeat.map().filter(_ -> started).ifPresent(assignments::follow));
    ledger.decided().onAdvance(() -> maintenance.onDecided(ledger.decided().last()));
    ledger.decided().onAdvance(proofs::advance);
    ledger.decided().onAdvance(repairs::advance);
    ledger.decided().onAdvance(follower::advance);
    shards.onChange(proofs::advance);
    shards.onChange(repairs::advance);
    shards.onChange(follower::advance);
    shards.onNews(heartbeat::reportSoon);
    AnchorService.serve(world, peers, shards);
    UnprovedSurvey.serve(world, peers, shards);
    ShardPages.serve(world, peers, shards);
    ShardRuns.serve(world, peers, shards, store, heartbeat::map);
  }

  /** Until this is called, on the control thread, no shard is opened. */
  public void start() {
    started = true;
    assignments.start(onDisk);
    maintenance.start();
  }

  @Override
  public List<NodeReport.Replica> replicas() {
    return shards.reports();
  }

  /** Whether all are open, proved and free of known damage. For the control thread. */
  public boolean areSound() {
    return shards.all().stream().allMatch(Replica::isSound);
  }

  /** Why the disk keeps a copy or a flush from ending, if it does. For the control thread. */
  public Optional<String> diskFailure() {
    return repairs.diskFailure().or(maintenance::flushFailure);
  }

  public Shards shards() {
    return shards;
  }
}
