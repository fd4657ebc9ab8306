package skytile.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import skytile.cluster.ClusterMap;
import skytile.node.DataFolder;
import skytile.node.Wiring;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.save.register.RegisterStore;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.LoadCheck;
import skytile.serve.coordinator.CommitCopy;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.Store;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * Fills the shards of stopped nodes that have none. They are written into a folder beside their
 * place, which takes that place in one step, and a node does not start while it is there. A load
 * that has finished gives way only to one of the same exposures.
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
   * Comes before anything that can fail or take long: from now on these nodes do not start empty.
   * If one of them has run, it refuses and changes nothing.
   */
  public static void announce(List<Settings> nodes) throws IOException {
    for (Settings node : nodes) {
      requireUnused(node);
    }
    for (Settings node : nodes) {
      if (!isLoaded(DataFolder.shardsOf(node))) {
        DataFolder.awaitLoad(node);
      }
    }
  }

  /** Locks the folders of nodes that it was announced to, and drops an unfinished load. */
  public static Preload begin(List<Settings> nodes) throws IOException {
    return begin(nodes, Optional.empty());
  }

  /** The same, but it keeps what an unfinished restore of these very contents has stored. */
  public static Preload resume(List<Settings> nodes, BackupContents contents) throws IOException {
    return begin(nodes, Optional.of(CopyGoal.of(contents)));
  }

  private static Preload begin(List<Settings> nodes, Optional<CopyGoal> goal) throws IOException {
    Preload preload = new Preload(nodes);
    try {
      for (Settings node : nodes) {
        preload.folders.add(DataFolder.open(node));
        requireUnused(node);
      }
      for (DataFolder folder : preload.folders) {
        Disk loading = new FolderDisk(folder.loading());
        if (goal.filter(it -> it.isIn(loading)).isEmpty()) {
          CopyGoal.delete(loading);
          for (String name : loading.list()) {
            FolderDisk.remove(folder.loading().resolve(name));
          }
          goal.ifPresent(it -> it.write(loading));
        }
        FolderDisk.remove(replaced(folder));
      }
      FolderDisk.remove(preload.anchors());
      return preload;
    } catch (IOException | RuntimeException e) {
      preload.unlock();
      throw e;
    }
  }

  /** Until its first flush, all that a node has saved is in its log and its exposure files. */
  private static void requireUnused(Settings node) throws IOException {
    Path shards = DataFolder.shardsOf(node);
    boolean hasFlushed = !FolderDisk.filesUnder(shards).isEmpty() && !isLoaded(shards);
    BadInput.require(
        !hasFlushed && LogState.of(DataFolder.logOf(node)) != LogState.USED,
        node.path(Setting.DATA_DIR)
            + " belongs to a node that has run. Only a new cluster can be loaded or restored:"
            + " use a new folder, or first move all of this one's data away.");
  }

  private static boolean isLoaded(Path shards) throws IOException {
    return FolderDisk.exists(shards.resolve(BackupContents.FILE));
  }

  /** Refuses contents that would take the place of another load's. */
  public void requireNoOther(BackupContents contents) throws IOException {
    for (DataFolder folder : folders) {
      if (isLoaded(folder.shards())) {
        BackupContents held = BackupContents.read(new FolderDisk(folder.shards())).orElseThrow();
        BadInput.require(
            held.isOfSameExposures(contents),
            ("%s already holds other exposures, through %s, from an earlier load or restore. Give"
                    + " one load all the files, or start the cluster and ingest the later ones. To"
                    + " replace them, first delete that folder on every node.")
                .formatted(folder.shards(), held.through()));
        Optional<String> dropped = held.orderLackedBy(contents);
        if (dropped.isPresent()) {
          throw new BadInput(
              "%s has %s from an earlier load or restore, and this one lacks it. To do without it, first delete that folder on every node."
                  .formatted(folder.shards(), dropped.get()));
        }
      }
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
      targets.add(new Loader.Target(store, shardsOf(nodes.get(at).nodeId())));
    }
    return targets;
  }

  /**
   * Machines that load apart may differ in {@code replicas} or {@code zones}, and so in their
   * placements. Each shard is therefore also written to a node that depends on neither. The cluster
   * moves it from there if no replica has it, and otherwise deletes that copy.
   */
  private List<Integer> shardsOf(int node) {
    List<Integer> holders = holdersIfApart();
    return map.allShards().stream()
        .filter(
            shard ->
                map.replicas().get(shard).contains(node)
                    || (!holders.isEmpty() && holders.get(shard % holders.size()) == node))
        .toList();
  }

  private List<Integer> holdersIfApart() {
    List<Integer> holders = LoadCheck.holdersAmong(map.members());
    return nodes.stream().map(Settings::nodeId).toList().containsAll(holders) ? List.of() : holders;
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

  private List<Disk> disks() {
    return folders.stream().<Disk>map(folder -> new FolderDisk(folder.loading())).toList();
  }

  /** Gives the nodes the offsets that Kafka's consumers have committed. */
  public void add(CommitCopy commits) {
    disks().forEach(commits::write);
  }

  public void commit(BackupContents contents) throws IOException {
    requireNoOther(contents);
    FolderDisk.remove(anchors());
    disks().forEach(CopyGoal::delete);
    disks().forEach(contents.dividedAmong(holdersIfApart())::write);
    for (DataFolder folder : folders) {
      if (FolderDisk.exists(folder.shards())) {
        FolderDisk.move(folder.shards(), replaced(folder));
      }
      FolderDisk.move(folder.loading(), folder.shards());

      FolderDisk.remove(replaced(folder));
    }
  }

  /**
   * In place of a commit, gives the only node a folder that has shards, a register and their
   * contents.
   */
  void adopt(Path shards) throws IOException {
    FolderDisk.move(shards, folders.getFirst().shards());
  }

  /** A node that an earlier load had filled is left as it was. */
  @Override
  public void close() throws IOException {
    try {
      FolderDisk.remove(anchors());
      for (DataFolder folder : folders) {
        if (isLoaded(folder.shards())) {
          FolderDisk.remove(folder.loading());
        }
      }
    } finally {
      unlock();
    }
  }

  private void unlock() throws IOException {
    for (DataFolder folder : folders) {
      folder.close();
    }
  }

  private static Path replaced(DataFolder folder) {
    return folder.shards().resolveSibling("loading-replaced");
  }

  private Path anchors() {
    return folders.getFirst().shards().resolveSibling("loading-anchors");
  }
}
