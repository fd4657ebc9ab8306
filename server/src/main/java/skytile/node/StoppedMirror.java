package skytile.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import skytile.cluster.Charter;
import skytile.mirror.Mirror;
import skytile.mirror.Settlement;
import skytile.save.ledger.PlannedFork;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.PromotedContents;
import skytile.serve.coordinator.CommitCopy;
import skytile.serve.coordinator.FileCoordinatorStore;
import skytile.store.CorruptData;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.ReadOnlyDisk;

/**
 * The locked folder of a mirror that is being promoted. It is a mirror until its label is renamed,
 * which no release then runs on. By then the file {@code contents} says what the cluster begins
 * with, and the steps that remain need nothing else.
 */
public final class StoppedMirror implements AutoCloseable {
  /**
   * What a mirror follows.
   *
   * @param isOfEarlierRelease whether that has yet to run release 5, whatever the mirror runs
   */
  public record Survey(Charter charter, boolean isOfEarlierRelease) {}

  private final Path root;
  private final DataFolder folder;
  private final boolean despiteDamage;

  /**
   * Changes nothing, so the release that wrote the folder can still run on it.
   *
   * @param despiteDamage whether the operator does without a lost tail or outlook, or a tile
   */
  public StoppedMirror(Path root, boolean despiteDamage) throws IOException {
    this.despiteDamage = despiteDamage;
    this.root = root;
    folder = DataFolder.ofStoppedMirror(root);
  }

  public UUID id() {
    return folder.owner();
  }

  /** Whether its shards have left for a cluster's folder. */
  public boolean isHandedOver() throws IOException {
    return folder.isRetired() && !FolderDisk.exists(folder.shards());
  }

  /** The survey's charter. It refuses a mirror that cannot be promoted, and changes nothing. */
  public Survey inspect() throws IOException {
    if (folder.isRetired()) {
      return new Survey(contents().charter(), contents().isOfEarlierRelease());
    }
    Mirror.Storage own = MirrorServer.storage(folder);
    Store unchanging = new SegmentStore(new ReadOnlyDisk(new FolderDisk(folder.shards())));
    Settlement settlement =
        settlement(new Mirror.Storage(own.notes(), own.register(), own.exposures(), unchanging));
    settlement.requireWholeRegister();
    settlement.requireWholeShards();
    var _ = commits();
    if (!despiteDamage) {
      settlement.requireSoundTiles();
    }
    return new Survey(settlement.charter(), settlement.isOfEarlierRelease());
  }

  private Settlement settlement(Mirror.Storage storage) {
    Settlement settlement = new Settlement(storage);
    if (!despiteDamage) {
      settlement.requireUndamaged();
    }
    return settlement;
  }

  /** What a mirror that is retired has left to its cluster. */
  public BackupContents contents() {
    return BackupContents.read(new FolderDisk(root))
        .orElseThrow(() -> new CorruptData(root.resolve(BackupContents.FILE) + " is missing"));
  }

  /** The fork that the cluster will begin with, if that is fixed. */
  public Optional<PlannedFork> fork() throws IOException {
    return folder.isRetired() ? contents().fork() : Optional.empty();
  }

  /**
   * Refuses a folder that its data could reach only as a copy. Two mounts of one disk are as far
   * apart as two disks, and only trying tells.
   */
  public void requireMovableTo(Path target) throws IOException {
    Path probe = target.resolve("probe");
    for (Path source : List.of(folder.shards(), folder.register())) {
      if (!FolderDisk.exists(source)) {
        continue; // an earlier run has put the register among the shards
      }
      BadInput.require(
          !Files.isSymbolicLink(source),
          source
              + " is a link. Put the folder itself there, with the rest of the mirror beside it.");
      try {
        FolderDisk.move(Files.write(probe, new byte[0]), source.resolve("probe"));
        FolderDisk.remove(source.resolve("probe"));
      } catch (AtomicMoveNotSupportedException _) {
        throw new BadInput(
            ("%s is on another file system than %s, and a promotion copies no tiles. Nothing was"
                    + " changed. Give a --dir on the mirror's file system, such as %s")
                .formatted(target, source, root.resolve("cluster")));
      } finally {
        FolderDisk.remove(probe);
      }
    }
  }

  /**
   * Ends its life as a mirror, and gives the folder of its shards, as a restore would have left it.
   */
  public Path retire(PlannedFork fork) throws IOException {
    if (!folder.isRetired()) {
      folder.labelAsMirror(); // what follows writes in this release's format
      settle().forking(fork).write(new FolderDisk(root));
      folder.retire();
    }
    BackupContents contents = contents();
    if (FolderDisk.exists(folder.register())) {
      RegisterStore.open(new FolderDisk(folder.register())).closeAt(contents.through());
      FolderDisk.move(folder.register(), folder.shards().resolve(RegisterStore.FOLDER));
    }
    commits().write(new FolderDisk(folder.shards()));
    contents.write(new FolderDisk(folder.shards()));
    return folder.shards();
  }

  /** The survey's, and those of the mirror's own consumers. */
  private CommitCopy commits() throws IOException {
    CommitCopy copied = CommitCopy.read(new FolderDisk(root)).orElse(CommitCopy.NONE);
    return FolderDisk.exists(folder.consumers())
        ? new FileCoordinatorStore(() -> new FolderDisk(folder.consumers())).addTo(copied)
        : copied;
  }

  private BackupContents settle() {
    Mirror.Storage storage = MirrorServer.storage(folder);
    Settlement settlement = settlement(storage);
    Settlement.Outcome outcome = settlement.run(this::keepShards);
    return PromotedContents.of(settlement.charter(), storage.register(), outcome);
  }

  /** No file of a store is ever changed in place, so links keep them as they are. */
  private void keepShards() {
    Path aside = root.resolve("shards.aside-" + Instant.now().toEpochMilli());
    Disk kept = new FolderDisk(aside);
    try {
      for (String name : new FolderDisk(folder.shards()).list()) {
        Files.createLink(aside.resolve(name), folder.shards().resolve(name));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    kept.syncFolder();
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}
