package skytile.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.Charter;
import skytile.cluster.security.PrivateFiles;
import skytile.deployment.ClusterFolder;
import skytile.deployment.FolderLock;
import skytile.deployment.LocalSetup;
import skytile.node.DataFolder;
import skytile.node.KafkaHandover;
import skytile.node.Ports;
import skytile.node.StoppedMirror;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.ledger.PlannedFork;
import skytile.serve.backup.BackupContents;
import skytile.serve.topics.CountBackups;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Makes a stopped mirror a new cluster of one node, by moving its folder of shards. Run again after
 * a kill, it goes on.
 *
 * <ol>
 *   <li>The cluster's folder is written, and names the mirror. Its node does not start yet.
 *   <li>The mirror is {@linkplain StoppedMirror retired}.
 *   <li>One rename takes the shards, the register and their contents to the node, so the survey is
 *       always whole in just one place.
 *   <li>The node may start.
 * </ol>
 *
 * @param address the node's
 * @param despiteDamage whether the operator does without a lost tail or outlook, or a tile
 */
public record Promotion(
    Path mirrorDir,
    ClusterFolder cluster,
    Address address,
    Map<String, String> settings,
    PlannedFork fork,
    boolean despiteDamage) {
  /** In the cluster's folder, with the mirror's id. */
  private static final String ORIGIN = "promoted-from";

  /** Says what the cluster was founded on. */
  public BackupContents run() throws IOException {
    try (StoppedMirror mirror = new StoppedMirror(mirrorDir, despiteDamage)) {
      requireOutsideData();
      try (var _ = new FolderLock(cluster.dir())) {
        boolean isOwn =
            cluster.exists()
                && FolderDisk.exists(origin())
                && Files.readString(origin()).equals(mirror.id().toString());
        if (mirror.isHandedOver()) {
          BadInput.require(
              isOwn && hasShards(),
              "%s has been promoted already, and not to %s. Its tiles are in that cluster's folder."
                  .formatted(mirrorDir, cluster.dir()));
          requireSameOptions(mirror);
        } else {
          BadInput.require(
              !cluster.exists() || (isOwn && awaitsLoad() && !hasShards()),
              cluster.dir()
                  + " already holds a cluster. A promotion makes a new one, so give --dir a new"
                  + " folder.");
          setUp(mirror);
        }
        if (awaitsLoad()) {
          handOver(mirror);
        }
        return mirror.contents();
      }
    }
  }

  private void requireOutsideData() throws IOException {
    Path own = mirrorDir.toRealPath();
    Path target = cluster.dir().toFile().getCanonicalFile().toPath();
    BadInput.require(
        !target.equals(own)
            && Stream.of(
                    "shards",
                    "register",
                    "exposures",
                    "secrets",
                    CountBackups.FOLDER,
                    CatalogShelf.FOLDER)
                .map(own::resolve)
                .noneMatch(target::startsWith),
        cluster.dir()
            + " is one of the mirror's own folders, or is in one. Give --dir a new folder.");
  }

  private void setUp(StoppedMirror mirror) throws IOException {
    StoppedMirror.Survey survey = mirror.inspect();
    Charter charter = survey.charter();
    Map<String, String> values = new HashMap<>(Settings.valuesOf(charter));
    values.putAll(settings);
    List<Settings> draft = cluster.draft(List.of(address), values);
    BadInput.require(
        BackupContents.empty(charter).fits(draft.getFirst().charter()),
        "a promotion keeps the mirror's %s. Leave those out of --set."
            .formatted(new TreeMap<>(Settings.valuesOf(charter))));
    BadInput.require(
        !settings.containsKey(Setting.DATA_DIR.key()),
        "a promotion puts the data under --dir, so leave out data-dir");
    KafkaHandover.require(draft.getFirst(), survey.isOfEarlierRelease());
    mirror.requireMovableTo(cluster.dir());
    if (cluster.exists()) {
      requireSameOptions(mirror);
    } else {
      Ports.requireFree(draft.getFirst());
      PrivateFiles.write(origin(), mirror.id().toString());
      LocalSetup.write(cluster, draft, true);
    }
  }

  /** What an earlier run has fixed is never changed, or ignored, in silence. */
  private void requireSameOptions(StoppedMirror mirror) throws IOException {
    Address first = node().get(Setting.NODES).getFirst();
    BadInput.require(
        first.equals(address),
        "this promotion began with the address %s, not %s. Give the same again."
            .formatted(first, address));
    PlannedFork begun = mirror.fork().orElse(fork);
    BadInput.require(
        begun.reopens() == fork.reopens(),
        fork.reopens()
            ? "this promotion began without --reopen. Leave it out, and once the cluster runs, run"
                + " 'skytile reopen'."
            : "this promotion began with --reopen. Give it again.");
    LocalSetup.change(cluster.dir(), settings);
  }

  private void handOver(StoppedMirror mirror) throws IOException {
    try (Preload preload = Preload.begin(List.of(node()))) {
      if (!mirror.isHandedOver()) {
        Path shards = mirror.retire(fork);
        for (String folder : List.of(CountBackups.FOLDER, CatalogShelf.FOLDER)) {
          if (FolderDisk.exists(mirrorDir.resolve(folder))) {
            FolderDisk.move(
                mirrorDir.resolve(folder), node().path(Setting.DATA_DIR).resolve(folder));
          }
        }
        preload.adopt(shards);
      }
    }
  }

  private boolean hasShards() throws IOException {
    return FolderDisk.exists(DataFolder.shardsOf(node()));
  }

  private boolean awaitsLoad() throws IOException {
    return FolderDisk.exists(DataFolder.loadingOf(node()));
  }

  private Settings node() throws IOException {
    return cluster.nodes().getFirst();
  }

  private Path origin() {
    return cluster.dir().resolve(ORIGIN);
  }
}
