package skytile.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.SurveySnapshot;
import skytile.store.shard.SegmentStore;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * Brings a folder's backup up to a snapshot. It only ever adds files, and then replaces the {@link
 * BackupContents} in one step. A reader goes no further than that file says, so until then the
 * folder holds the old backup, whole.
 */
public final class BackupWriter {
  private final SurveySnapshot from;
  private final Path folder;
  private final Function<Path, Disk> disks;
  private final Disk top;

  private BackupWriter(SurveySnapshot from, Path folder, Function<Path, Disk> disks) {
    this.from = from;
    this.folder = folder;
    this.disks = disks;
    top = disks.apply(folder);
  }

  /** The folder is new or empty, or has an earlier or unfinished backup of the same history. */
  public static void write(SurveySnapshot from, Path folder) throws IOException {
    write(from, folder, FolderDisk::new, () -> {});
  }

  /** The same, with a step that adds more before the new backup counts. */
  public static void write(SurveySnapshot from, Path folder, Runnable addition) throws IOException {
    write(from, folder, FolderDisk::new, addition);
  }

  static void write(SurveySnapshot from, Path folder, Function<Path, Disk> disks, Runnable addition)
      throws IOException {
    BackupWriter writer = new BackupWriter(from, folder, disks);
    // A folder that is refused does not even get the lock's file.
    var _ = writer.requireFit();
    try (var _ = new BackupLock(folder)) {
      writer.write(writer.requireFit());
      addition.run();
      from.contents().supersede(writer.top);
    }
  }

  private void write(Optional<BackupContents> held) {
    if (held.isPresent()) {
      try (Backup backup = new Backup(folder)) {
        backup.requireExtensible();
      }
    }
    Lineage at = held.map(BackupContents::lineage).orElseGet(this::writeFirst);
    while (!at.equals(from.contents().lineage())) {
      Increment next = incrementAfter(at);
      next.fill(from);
      at = next.end();
    }
  }

  private Lineage writeFirst() {
    CopyGoal goal = CopyGoal.read(top).orElse(CopyGoal.of(from.contents()));
    goal.write(top);
    from.copyRegister(
        List.of(RegisterStore.open(disks.apply(folder.resolve(RegisterStore.FOLDER)))), goal.end());
    SnapshotCopy.between(from, Lineage.NONE, goal.end(), new SegmentStore(top));
    return goal.end();
  }

  /** One that was cut short in a history that the source has not stays as it is. */
  private Increment incrementAfter(Lineage start) {
    List<String> names = top.list();
    Disk disk = disks.apply(folder.resolve(Increment.name(start, names, 0)));
    Optional<CopyGoal> begun =
        CopyGoal.read(disk)
            .filter(it -> it.end().exposureId() > start.exposureId() && isOfSource(it));
    if (begun.isEmpty() && !isBare(disk)) {
      disk = disks.apply(folder.resolve(Increment.name(start, names, 1)));
    }
    CopyGoal goal = begun.orElse(CopyGoal.of(from.contents()));
    goal.write(disk);
    return new Increment(disk, start, goal.end());
  }

  private boolean isOfSource(CopyGoal goal) {
    return from.contents().fits(goal.charter()) && from.continues(goal.end());
  }

  private static boolean isBare(Disk disk) {
    return Set.of(BackupLock.NAME, CopyGoal.FILE + ".draft").containsAll(disk.list());
  }

  /** Gives what the folder holds, and changes nothing. */
  private Optional<BackupContents> requireFit() {
    Optional<BackupContents> held = BackupContents.read(top);
    if (held.isPresent()) {
      requireWithinSource(held.get());
    } else if (!isBare(top)) {
      Optional<CopyGoal> begun = CopyGoal.read(top);
      require(begun.isPresent(), "is not empty, and holds no backup");
      require(isOfSource(begun.orElseThrow()), "holds an unfinished backup of another history");
    }
    return held;
  }

  private void requireWithinSource(BackupContents held) {
    BackupContents source = from.contents();
    require(
        held.fromId() == 0 && held.register().isEmpty(),
        "holds a load, or a backup of release 1, which cannot be added to");
    require(
        held.through() <= source.through(),
        "holds exposures through %s, and its source only through %s"
            .formatted(held.through(), source.through()));
    require(from.continues(held.lineage()), "holds a backup of another history");
    require(held.fits(source.charter()), "holds a backup with other shards or tiles");
    held.orderLackedBy(source)
        .ifPresent(order -> require(false, "holds " + order + ", which its source lacks"));
    require(source.hasForksOf(held), "holds a timeline that its source has not come through");
  }

  private void require(boolean holds, String otherwise) {
    BadInput.require(holds, folder + " " + otherwise + ". Nothing was changed: use a new folder.");
  }
}
