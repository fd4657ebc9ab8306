package skytile.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import skytile.cluster.ClusterMap;
import skytile.node.DataFolder;
import skytile.node.Wiring;
import skytile.node.settings.Settings;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * Fills the shards of stopped nodes that have none. They are written into a folder beside their
 * place, which takes that place in one step, and a node does not start while it is there.
 */
public final class Preload implements AutoCloseable {
  private final List<Settings> nodes;
  private final ClusterMap map;
  private final List<DataFolder> folders = new ArrayList<>();

  private Preload(List<Settings> nodes) {
    this.nodes = nodes;
    this.map = Wiring.firstMap(nodes.getFirst());
  }

  /**
   * Locks these nodes' folders, and drops an unfinished load. A finished one stays until the
   * commit.
   */
  public static Preload begin(List<Settings> nodes) throws IOException {
    Preload preload = new Preload(nodes);
    try {
      for (Settings node : nodes) {
        preload.folders.add(DataFolder.open(node));
        requireUnused(preload.folders.getLast().shards());
      }
      for (DataFolder folder : preload.folders) {
        deleteAll(folder.loading());
        new FolderDisk(folder.loading());
      }
      deleteAll(preload.anchors());
      return preload;
    } catch (IOException | RuntimeException e) {
      preload.close();
      throw e;
    }
  }

  private static void requireUnused(Path shards) {
    Disk disk = new FolderDisk(shards);
    Path register = shards.resolve(RegisterStore.FOLDER);
    boolean hasFiles =
        disk.list().stream().anyMatch(name -> !name.equals(RegisterStore.FOLDER))
            || (Files.isDirectory(register) && !new FolderDisk(register).list().isEmpty());
    if (hasFiles && !BackupContents.isIn(disk)) {
      throw new BadInput(
          shards + " belongs to a node that has run. Only a new cluster can be loaded.");
    }
  }

  /** Whether one of the nodes may be the one to found the cluster. */
  public boolean hasVoter() {
    return nodes.stream().map(Settings::nodeId).anyMatch(map.voters()::contains);
  }

  public List<Loader.Target> targets() {
    List<Loader.Target> targets = new ArrayList<>();
    for (int at = 0; at < nodes.size(); at++) {
      Store store = new SegmentStore(new FolderDisk(folders.get(at).loading()));
      targets.add(new Loader.Target(store, map.shardsOf(nodes.get(at).nodeId())));
    }
    return targets;
  }

  /** The nodes' registers, which are empty. */
  public List<RegisterStore> registers() {
    return folders.stream()
        .map(
            node ->
                RegisterStore.open(new FolderDisk(node.loading().resolve(RegisterStore.FOLDER))))
        .toList();
  }

  /** A store that goes at the end. */
  public Store scratch() {
    return new SegmentStore(new FolderDisk(anchors()));
  }

  public void commit(BackupContents contents) throws IOException {
    deleteAll(anchors());
    for (DataFolder folder : folders) {
      contents.write(new FolderDisk(folder.loading()));
      deleteAll(folder.shards());
      Files.move(folder.loading(), folder.shards(), StandardCopyOption.ATOMIC_MOVE);
      new FolderDisk(folder.shards().resolve("..")).syncFolder();
    }
  }

  @Override
  public void close() throws IOException {
    for (DataFolder folder : folders) {
      folder.close();
    }
  }

  private Path anchors() {
    return folders.getFirst().shards().resolveSibling("loading-anchors");
  }

  private static void deleteAll(Path folder) throws IOException {
    if (FolderDisk.exists(folder)) {
      PathUtils.deleteDirectory(folder);
    }
  }
}
