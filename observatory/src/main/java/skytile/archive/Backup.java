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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;
import skytile.exposure.ExposureRecord;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.release1.Migration;
import skytile.store.replica.ShardCopy;
import skytile.store.replica.ShardPages;
import skytile.store.shard.CorruptData;
import skytile.store.shard.CurvePosition;
import skytile.store.shard.Region;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Bisection;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.ReadOnlyDisk;

/**
 * A backup's folder: every shard and the register, in a node's own formats, and their {@link
 * BackupContents}.
 */
public final class Backup implements AutoCloseable {
  private final Store store;
  private final BackupContents contents;
  private final Lineage lineage;
  private final RegisterSource register;
  private final Map<Integer, ShardStore> shards = new ConcurrentHashMap<>();

  /** Opens a backup for reading, which changes nothing in its folder. */
  public Backup(Path folder) {
    if (!Files.isDirectory(folder)) {
      throw new BadInput(folder + " is not a folder");
    }
    Disk disk = new ReadOnlyDisk(new FolderDisk(folder));
    store = new SegmentStore(disk);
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
    register =
        found.base().isEmpty()
            ? (after, _) -> completedFuture(pageOf(inline, after))
            : registerIn(folder, lineage);
  }

  private static List<RegisterRow> pageOf(List<RegisterRow> rows, long after) {
    int first = Bisection.first(rows.size(), row -> rows.get(row).id() > after);
    return rows.subList(first, Math.min(rows.size(), first + RegisterStore.PAGE_ROWS));
  }

  private static RegisterSource registerIn(Path folder, Lineage end) {
    Path pages = folder.resolve(RegisterStore.FOLDER);
    RegisterStore store =
        Optional.of(pages)
            .filter(Files::isDirectory)
            .map(it -> RegisterStore.open(new ReadOnlyDisk(new FolderDisk(it))))
            .filter(it -> it.end().equals(end))
            .orElseThrow(
                () -> new CorruptData(pages + " is missing, damaged, or another backup's"));
    return (after, within) -> completedFuture(store.rows(after, within.exposureId()));
  }

  /** Writes a backup into a folder that is new or empty. */
  public static void write(SurveySnapshot snapshot, Path folder) {
    Disk disk = new FolderDisk(folder);
    if (!disk.list().isEmpty()) {
      throw new BadInput(folder + " is not empty. Each backup needs a folder of its own.");
    }
    snapshot.copyRegister(
        List.of(RegisterStore.open(new FolderDisk(folder.resolve(RegisterStore.FOLDER)))));
    snapshot.copy(snapshot.allShards(), new SegmentStore(disk));
    snapshot.contents().write(disk);
  }

  /**
   * Its content, once every shard is proved to hold the register's history.
   *
   * @param destination where the content will go. The proof of a backup of release 1 takes room
   *     beside it for a while
   */
  public SurveySnapshot snapshot(Path destination) {
    SurveySnapshot snapshot =
        new SurveySnapshot(
            contents,
            new ShardCopy.Source() {
              @Override
              public CompletableFuture<ShardPages.CurvePage> curves(ShardPages.CopyCurves page) {
                return read(page.shard(), shard -> ShardPages.curves(shard, page));
              }

              @Override
              public CompletableFuture<ShardPages.VisitPage> visits(ShardPages.CopyVisits page) {
                return read(page.shard(), shard -> ShardPages.visits(shard, page));
              }
            },
            register);
    List<Lineage> positions =
        snapshot.allShards().stream()
            .map(shard -> read(shard, ShardStore::syncedLineage).join())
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
    return CompletableFuture.supplyAsync(
        () -> {
          ShardStore open = shards.computeIfAbsent(shard, store::open);
          // A shard whose files are all gone would otherwise pass for an empty one.
          if (!List.of(lineage, Lineage.unstamped(contents.through()))
              .contains(open.syncedLineage())) {
            throw new CorruptData("shard " + shard + " is missing, or is another backup's");
          }
          return reader.apply(open);
        },
        Runnable::run);
  }

  @Override
  public void close() {
    shards.values().forEach(ShardStore::close);
  }
}
