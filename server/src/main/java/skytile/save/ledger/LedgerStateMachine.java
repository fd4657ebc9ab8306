package skytile.save.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.Timeouts;
import skytile.cluster.Zones;
import skytile.exposure.ExposureRecord;
import skytile.save.log.ReplicatedLog;
import skytile.wire.Wire;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.Watch;
import skytile.world.World;

/**
 * Applies the log to the {@link Ledger}. Commands are appended by {@link #record}, and change the
 * ledger only once they are committed. The control thread owns it, and completes its futures.
 */
public final class LedgerStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerStateMachine.class);

  private static final long CONSUMERS_SLACK_BYTES = 16 << 20;

  /** The ledger just after the entry at this index. */
  private record Checkpoint(long index, Ledger.Snapshot snapshot, long takenNanos) {}

  private final World world;
  private final ReplicatedLog log;
  private final Payloads payloads;
  private final Register.OnDisk disks;
  private final Watch watch;
  private final List<Runnable> listeners = new ArrayList<>();
  private Ledger ledger = new Ledger();
  private CompletableFuture<Void> trimming = CompletableFuture.completedFuture(null);
  private Optional<Checkpoint> checkpoint = Optional.empty();
  private volatile long term;
  private boolean isApplyingNewCommit;
  private volatile int cuts;

  /**
   * Of commits and declarations since the checkpoint. They go on all day, when no file is freed.
   */
  private long consumersBytes;

  /**
   * Prepares to follow the log.
   *
   * @param files reads a file, from this node or another
   * @param disks reads the register's older rows in the same way
   */
  public LedgerStateMachine(
      World world,
      ReplicatedLog log,
      Function<Payload.InFile, CompletableFuture<byte[]>> files,
      Register.OnDisk disks) {
    this.disks = disks;
    this.world = world;
    this.log = log;
    this.payloads = new Payloads(log, files, world.workers());
    this.watch = new Watch(world.loop());
  }

  public void start() {
    log.start(new Intake());
  }

  public Ledger ledger() {
    return ledger;
  }

  /** Throws {@code Unavailable} until the cluster is founded. */
  public RegisterView register() {
    if (ledger.map().isEmpty()) {
      throw new Unavailable("this node has no log of a founded cluster");
    }
    return ledger
        .register()
        .view((query, within) -> Futures.handOver(world.loop(), disks.read(query, within)));
  }

  public Payloads payloads() {
    return payloads;
  }

  /** Signalled when the ledger or the lead changes. */
  public Watch watch() {
    return watch;
  }

  /** Calls back when the ledger or the lead changes. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Whether the change that is being called back is one that nobody can have acknowledged yet. */
  public boolean isApplyingNewCommit() {
    return isApplyingNewCommit;
  }

  /** The term in which this node leads, or 0. Any thread may ask. */
  public long term() {
    return term;
  }

  /** The ledger's count of cuts. Any thread may ask. */
  public int cuts() {
    return cuts;
  }

  /** Whether this node leads a founded cluster. */
  public boolean leads() {
    return term != 0 && ledger.map().isPresent();
  }

  /** Completes once the command is committed and applied, even if it had no effect. */
  public CompletableFuture<Void> record(Command command) {
    return record(command, new byte[0]);
  }

  /** Starts the cluster, with any exposures that format 1 loaded offline. */
  public CompletableFuture<Void> found(Command.Found command, List<ExposureRecord> loaded) {
    return record(
        FoundingBulk.restOf(command),
        Wire.encode(FoundingBulk.class, FoundingBulk.of(command, loaded)));
  }

  private CompletableFuture<Void> record(Command command, byte[] payload) {
    List<CompletableFuture<Long>> appended =
        LogEntry.cut(world.random().nextLong(), command, payload).stream()
            .map(log::append)
            .toList();
    return backOnLoop(Futures.all(appended));
  }

  /**
   * A quorum read: on the leader, runs the step once the ledger holds all that was committed before
   * this call.
   */
  public <T> CompletableFuture<T> whenCurrent(Supplier<CompletableFuture<T>> step) {
    return leads() ? backOnLoop(log.confirmLead()).thenCompose(_ -> step.get()) : notLeading();
  }

  /** Whether the log has one voter and the map more, as after a go-on in a cluster of two. */
  boolean commitsAloneAmongVoters() {
    return log.voters().size() == 1
        && ledger().map().filter(map -> map.voters().size() > 1).isPresent();
  }

  /** Whether an earlier release has left one zone most votes, and they have yet to move. */
  boolean oneZoneCommitsAlone() {
    ClusterMap map = ledger.map().orElseThrow();
    Zones zones = new Zones(map.members());
    return zones.oneOfThreeHasMost(map.voters()) || zones.oneOfThreeHasMost(log.voters());
  }

  public static <T> CompletableFuture<T> notLeading() {
    return Futures.unavailable("the log has no leader that this node can reach");
  }

  private CompletableFuture<Void> backOnLoop(CompletableFuture<?> future) {
    return Futures.handOver(world.loop(), future.thenAccept(_ -> {}));
  }

  private void apply(long index, Command command, Payload chunks, List<ExposureRecord> loaded) {
    long deleteWatermark = ledger.custody().deleteWatermark();
    Stored format1 = new Stored(chunks, List.of());
    switch (command) {
      case Command.Found found -> ledger.found(found, loaded);
      case Command.Remap remap -> ledger.remap(remap.map());
      case Command.Move move -> ledger.move(move);
      case Command.Rejoin rejoin -> ledger.custody().rejoin(rejoin.node());
      case Command.Save save -> ledger.save(save, save.rows().orElse(format1));
      case Command.SaveAll all ->
          all.saves().forEach(save -> ledger.save(save, save.rows().orElseThrow()));
      case Command.Refile refile -> ledger.refile(refile);
      case Command.Decide decide -> ledger.decide(decide, decide.decisions().orElse(format1));
      case Command.NoteAcknowledged note -> ledger.noteAcknowledged(note);
      case Command.Publish publish -> ledger.publish(publish);
      case Command.RaiseWatermark raise -> ledger.raiseWatermark(raise);
      case Command.Trim trim -> ledger.release(trim.through());
      case Command.Cut cut -> ledger.cut(cut);
      case Command.NoteLoss note -> ledger.note(note);
      case Command.LostThrough lost -> ledger.losses().lostThrough(lost.exposureId());
      case Command.BeginTimeline begin -> ledger.beginTimeline(begin);
      case Command.Reopen order -> ledger.reopen(order);
      case Command.Ride ride -> ledger.ride(ride.riders());
      case Command.Declare(var next) -> {
        ledger.declare(next);
        consumersBytes += next.chars();
      }
      case Command.Coordinate(var write) -> {
        ledger.consumers().apply(write);
        consumersBytes += write.bytes();
      }
    }
    // The log is compacted well behind its end. So a follower that is a little late needs no
    // snapshot, and one that installs a snapshot finds the entries that follow it.
    if ((ledger.custody().deleteWatermark() > deleteWatermark
            || consumersBytes > CONSUMERS_SLACK_BYTES + ledger.consumers().bytes())
        && checkpoint.stream()
            .allMatch(last -> world.loop().hasPassed(Timeouts.SLOW, last.takenNanos()))) {
      consumersBytes = 0;
      checkpoint.ifPresent(this::compact);
      checkpoint =
          ledger
              .snapshot()
              .map(snapshot -> new Checkpoint(index, snapshot, world.loop().nanoTime()));
    }
    changed();
  }

  private void compact(Checkpoint point) {
    trimming =
        trimming
            .thenRunAsync(
                () -> log.trim(point.index(), LogEntry.versioned(point.snapshot())),
                world.background())
            .exceptionally(
                failure -> {
                  LOG.warn(
                      "the log keeps its entries up to {} until the next trim",
                      point.index(),
                      failure);
                  return null;
                });
  }

  private void changed() {
    cuts = ledger.cuts();
    watch.signal();
    listeners.forEach(Runnable::run);
  }

  /**
   * Decodes entries and checks their checksums on the log's thread, to keep that work off the
   * control thread.
   */
  private final class Intake implements ReplicatedLog.Listener {
    private final ChunkAssembler assembler = new ChunkAssembler();

    /** Entries up to this one are skipped when a restarted log replays them. */
    private long lastIndex = -1;

    private long justCommitted = -1;

    @Override
    public void restore(long index, byte[] bytes) {
      if (index <= lastIndex) {
        return;
      }
      lastIndex = index;
      assembler.discard();
      Ledger restored = new Ledger(LogEntry.read(Ledger.Snapshot.class, bytes));
      world
          .loop()
          .execute(
              () -> {
                ledger = restored;
                checkpoint = Optional.empty();
                changed();
              });
    }

    @Override
    public void apply(long index, byte[] bytes) {
      if (index <= lastIndex) {
        return;
      }
      lastIndex = index;
      LogEntry entry = LogEntry.read(LogEntry.class, bytes);

      assembler.add(index, entry).ifPresent(whole -> pass(index, whole, bytes));
    }

    private void pass(long index, ChunkAssembler.Sealed whole, byte[] sealingEntry) {
      Command command = whole.command();
      Payload payload = whole.payload();
      if (command instanceof Command.Found rest) {
        FoundingBulk bulk = LogEntry.readPayload(FoundingBulk.class, whole.bytes(), sealingEntry);
        pass(index, bulk.into(rest), payload, bulk.exposures());
      } else {
        pass(index, command, payload, List.of());
      }
    }

    private void pass(long index, Command command, Payload payload, List<ExposureRecord> loaded) {
      boolean isNew = index == justCommitted;
      world
          .loop()
          .execute(
              () -> {
                isApplyingNewCommit = isNew;
                LedgerStateMachine.this.apply(index, command, payload, loaded);
                isApplyingNewCommit = false;
              });
    }

    @Override
    public void committedJustNow(long index) {
      justCommitted = index;
    }

    @Override
    public void leading(long newTerm) {
      world
          .loop()
          .execute(
              () -> {
                term = newTerm;
                changed();
              });
    }

    @Override
    public void following() {
      leading(0);
    }
  }
}
