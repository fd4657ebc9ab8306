package skytile.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Gatherers;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.CorruptData;
import skytile.store.CurvePosition;
import skytile.store.Region;
import skytile.store.migration.proof.Migration;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.replica.ShardRuns;
import skytile.store.shard.Offering;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.world.BadInput;
import skytile.world.Bisection;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.ReadOnlyDisk;

/**
 * A backup's folder: every shard and the register as the first backup found them, in a node's own
 * formats; an {@link Increment} for each later one; and their {@link BackupContents}.
 */
public final class Backup implements AutoCloseable {
  private static final int OPEN_FILES = 512;
  private static final int MOST_SHARDS = 16;

  private final Path folder;
  private final List<SegmentStore> stores = new ArrayList<>();

  /** Where each of those ends. */
  private final List<Lineage> ends = new ArrayList<>();

  private final BackupContents contents;
  private final Lineage lineage;
  private final RegisterSource register;
  private final Map<Integer, ShardStore> shards = new ConcurrentHashMap<>();

  private final Set<Integer> cutShort = new ConcurrentSkipListSet<>();

  private final ExecutorService readers = Executors.newCachedThreadPool();

  /** Opens a backup for reading, which changes nothing in its folder. */
  public Backup(Path folder) {
    if (!Files.isDirectory(folder)) {
      throw new BadInput(folder + " is not a folder");
    }
    Disk disk = new ReadOnlyDisk(new FolderDisk(folder));
    this.folder = folder;
    stores.add(new SegmentStore(disk));
    BackupContents found =
        BackupContents.read(disk)
            .filter(it -> it.fromId() == 0)
            .orElseThrow(() -> new BadInput(folder + " holds no backup, or one that never ended"));
    // Format 1 has its register in that file.
    List<RegisterRow> inline = new ArrayList<>();
    BackupContents whole = found.sparing(0, List.of());
    for (ExposureRecord exposure : found.register()) {
      inline.add(RegisterRow.bare(whole.next(exposure), true));
      whole = whole.plus(inline.getLast().head());
    }
    contents = whole;
    lineage = contents.lineage();
    if (found.base().isEmpty()) {
      ends.add(lineage);
      register = (after, _) -> completedFuture(pageOf(inline, after));
    } else {
      register = openParts();
    }
  }

  public boolean isOfEarlierRelease() {
    return contents.isOfEarlierRelease();
  }

  private static List<RegisterRow> pageOf(List<RegisterRow> rows, long after) {
    int first = Bisection.first(rows.size(), row -> rows.get(row).id() > after);
    return rows.subList(first, Math.min(rows.size(), first + RegisterStore.PAGE_ROWS));
  }

  /** The first backup ends where its register does. */
  private RegisterSource openParts() {
    Path pages = folder.resolve(RegisterStore.FOLDER);
    if (!Files.isDirectory(pages)) {
      throw new CorruptData(pages + " is missing");
    }
    RegisterStore first = RegisterStore.open(new ReadOnlyDisk(new FolderDisk(pages)));
    if (CopyGoal.read(new FolderDisk(folder))
        .filter(it -> !contents.fits(it.charter()))
        .isPresent()) {
      throw new CorruptData(folder + " mixes backups with other tile orders or numbers of shards");
    }
    ends.add(first.end());
    NavigableMap<Long, Increment> later = new TreeMap<>();
    for (Increment increment : Increment.chain(folder, first.end(), contents)) {
      later.put(increment.start().exposureId(), increment);
      stores.add(new SegmentStore(increment.disk()));
      ends.add(increment.end());
    }
    return (after, within) ->
        completedFuture(
            Optional.ofNullable(later.floorEntry(after))
                .map(it -> it.getValue().rows(after, within.exposureId()))
                .orElseGet(() -> first.rows(after, within.exposureId())));
  }

  /**
   * Refuses a backup that lacks a file, or has one cut short. Only a restore reads all their bytes.
   */
  void requireExtensible() {
    SurveySnapshot all = snapshot(folder);
    all.forEachRow(_ -> {});
    if (!cutShort.isEmpty()) {
      throw new CorruptData(
          folder + " has lost part of the shards " + cutShort + ": use a new folder");
    }
  }

  /**
   * Its content, once every shard is proved to hold the register's history.
   *
   * @param destination where the content will go. The proof of a backup of release 1 takes room
   *     beside it for a while
   */
  public SurveySnapshot snapshot(Path destination) {
    SurveySnapshot snapshot = new SurveySnapshot(contents, new OwnShards(), register);
    List<Lineage> positions =
        snapshot.allShards().stream()
            .gather(Gatherers.mapConcurrent(shardsAtOnce(), this::inspect))
            .toList();
    if (!positions.stream().allMatch(Lineage::isStamped)) {
      migrate(destination)
          .ifPresent(
              mismatch -> {
                throw new CorruptData("this backup mixes two histories: " + mismatch);
              });
    }
    return snapshot;
  }

  /** An open shard holds a file of each increment. */
  private int shardsAtOnce() {
    return Math.clamp(OPEN_FILES / stores.size(), 1, MOST_SHARDS);
  }

  private Lineage inspect(int shard) {
    try (ShardStore open = SegmentStore.openChain(stores, ends, shard)) {
      open.damage().ifPresent(_ -> cutShort.add(shard));
      return open.syncedLineage();
    }
  }

  private Optional<String> migrate(Path destination) {
    Migration.Survey survey =
        new Migration.Survey() {
          @Override
          public CompletableFuture<List<ExposureRecord>> exposuresAfter(long id) {
            return id >= contents.through()
                ? completedFuture(List.of())
                : register
                    .rows(id, lineage)
                    .thenApply(rows -> rows.stream().map(it -> it.head().exposure()).toList());
          }

          @Override
          public CompletableFuture<ShardStore.Page> page(
              int shard, Region region, CurvePosition from) {
            return read(shard, open -> open.page(region, from, Integer.MAX_VALUE));
          }
        };
    Path beside = destination.toAbsolutePath();
    while (!Files.isDirectory(beside)) {
      beside = requireNonNull(beside.getParent());
    }
    try (var thread = Executors.newSingleThreadExecutor()) {
      Path scratch = Files.createTempDirectory(beside, "skytile-migration-");
      try {
        return Migration.prove(
                survey, contents.charter(), contents.through(), new FolderDisk(scratch), thread)
            .join();
      } finally {
        Files.delete(scratch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> CompletableFuture<T> read(int shard, Function<ShardStore, T> reader) {
    return CompletableFuture.supplyAsync(() -> reader.apply(open(shard)), Runnable::run);
  }

  private ShardStore open(int shard) {
    return shards.computeIfAbsent(shard, _ -> SegmentStore.openChain(stores, ends, shard));
  }

  private final class OwnShards implements ShardCopy.Source {
    @Override
    public CompletableFuture<Optional<ShardRuns.Offered>> offer(ShardRuns.OfferRuns wanted) {
      return CompletableFuture.supplyAsync(
          () -> {
            Offering offering = new Offering(wanted.after(), wanted.asOf());
            for (int at = 0; at < wanted.shards().size() && !offering.isFull(); at++) {
              offering.add(open(wanted.shards().get(at)));
            }
            return Optional.of(new ShardRuns.Offered(0, offering.finish()));
          },
          Runnable::run);
    }

    @Override
    public CompletableFuture<ShardRuns.RunBytes> read(int node, ShardRuns.ReadRuns wanted) {
      return CompletableFuture.supplyAsync(
          () ->
              new ShardRuns.RunBytes(
                  wanted.stretches().stream()
                      .map(it -> Offering.read(open(it.shard()), it))
                      .toList()),
          readers);
    }

    @Override
    public int copiesAtOnce() {
      return shardsAtOnce();
    }

    /** With many increments, all shards together have too many files to keep open. */
    @Override
    public void release(List<Integer> numbers) {
      numbers.forEach(
          shard -> Optional.ofNullable(shards.remove(shard)).ifPresent(ShardStore::close));
    }

    @Override
    public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
      return Backup.this.read(page.shard(), shard -> ShardPages.curves(shard, page));
    }

    @Override
    public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
      return Backup.this.read(page.shard(), shard -> ShardPages.visits(shard, page));
    }
  }

  @Override
  public void close() {
    readers.close();
    shards.values().forEach(ShardStore::close);
  }
}
