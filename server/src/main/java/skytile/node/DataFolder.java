package skytile.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.catalog.CatalogShelf;
import skytile.cluster.security.PrivateFiles;
import skytile.heads.HeadLog;
import skytile.limit.MemoryShare;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.save.register.RegisterStore;
import skytile.serve.topics.CountBackups;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.Invariants;

/**
 * A node's or a mirror's data folder, locked while it is open. Its label is an empty file whose
 * name gives the format and the owner: a node's cluster and id, or a mirror's own id. It has no
 * content, so a torn write or a bad sector cannot change it.
 */
public final class DataFolder implements AutoCloseable {
  static final int FORMAT = 8;

  private static final int FORMAT_OF_RELEASE_5 = 7;
  private static final String LOG = "log";
  private static final String SHARDS = "shards";
  private static final String LOADING = "loading";
  private static final Pattern LABEL =
      Pattern.compile("skytile-format-(\\d{1,9})-cluster-([0-9a-f-]+)-node-(\\d+)");

  private static final Pattern MIRROR_LABEL =
      Pattern.compile("skytile-mirror-format-(\\d{1,9})-([0-9a-f-]{36})");
  private static final Pattern RETIRED_LABEL =
      Pattern.compile("skytile-promoted-format-(\\d{1,9})-([0-9a-f-]{36})");
  private static final String MIRROR_PID = "pid";

  private final Path root;
  private final Path register;
  private final UUID owner;
  private final FileChannel lock;

  private DataFolder(Path root, Path register, UUID owner, FileChannel lock) {
    this.root = root;
    this.register = register;
    this.owner = owner;
    this.lock = lock;
  }

  /** Labels a folder with this release's format, and refuses one that is another node's. */
  public static DataFolder open(Settings settings) throws IOException {
    KafkaHandover.require(settings);
    Path root = settings.path(Setting.DATA_DIR);
    FolderDisk.make(root);
    DataFolder folder =
        new DataFolder(
            root,
            root.resolve(SHARDS).resolve(RegisterStore.FOLDER),
            settings.get(Setting.CLUSTER_ID),
            lock(root));
    try {
      folder.claim(settings.get(Setting.CLUSTER_ID).toString(), String.valueOf(settings.nodeId()));
      return folder;
    } catch (IOException | BadInput e) {
      folder.close();
      throw e;
    }
  }

  /**
   * Labels a folder with this release's format, and refuses one that holds anything but a mirror.
   * The label is renamed, since an earlier release takes the folder if it finds its own.
   */
  public static DataFolder ofMirror(Path root) throws IOException {
    Disk disk = new FolderDisk(root);
    BadInput.require(
        mirrorLabel(root).isPresent() || Set.of(MIRROR_PID, "lost+found").containsAll(disk.list()),
        root + " holds something other than a mirror. Give --dir an empty folder.");
    DataFolder folder =
        ofLockedMirror(
            root,
            LockedFile.holdPid(root.resolve(MIRROR_PID), "a mirror is already running in " + root));
    if (folder.isRetired()) {
      folder.close();
      throw new BadInput(
          root
              + " has been promoted, and is a mirror no more. If 'skytile promote' did not finish,"
              + " run it again. For a new mirror, give --dir an empty folder.");
    }
    folder.labelAsMirror();
    return folder;
  }

  /** The folder of a mirror, or of one that is retired, with its label as it was. */
  static DataFolder ofStoppedMirror(Path root) throws IOException {
    BadInput.require(
        Files.isDirectory(root) && mirrorLabel(root).isPresent(),
        root + " is not a mirror's folder");
    return ofLockedMirror(
        root,
        LockedFile.hold(
            root.resolve(MIRROR_PID),
            "a mirror, or another promotion, is running in " + root + ". Stop it first."));
  }

  private static DataFolder ofLockedMirror(Path root, FileChannel lock) throws IOException {
    UUID id =
        mirrorLabel(root).map(found -> UUID.fromString(found.group(2))).orElseGet(UUID::randomUUID);
    return new DataFolder(root, root.resolve(RegisterStore.FOLDER), id, lock);
  }

  /** Whether an earlier release has used this folder, and this one has not. */
  static boolean isOfEarlierRelease(Path root) throws IOException {
    if (!Files.isDirectory(root)) {
      return false;
    }
    return Stream.concat(labels(root, LABEL).stream(), labels(root, MIRROR_LABEL).stream())
            .mapToInt(label -> Integer.parseInt(label.group(1)))
            .max()
            .orElse(FORMAT)
        < FORMAT_OF_RELEASE_5;
  }

  private static Optional<Matcher> mirrorLabel(Path root) throws IOException {
    Optional<Matcher> label =
        Stream.concat(labels(root, RETIRED_LABEL).stream(), labels(root, MIRROR_LABEL).stream())
            .findFirst();
    label.ifPresent(found -> requireKnownFormat(root, found));
    return label;
  }

  void labelAsMirror() throws IOException {
    relabel("skytile-mirror-format-%s-%s".formatted(FORMAT, owner));
  }

  /** From now on, no release takes it for a mirror's folder. */
  void retire() throws IOException {
    relabel("skytile-promoted-format-%s-%s".formatted(FORMAT, owner));
  }

  boolean isRetired() throws IOException {
    return !labels(root, RETIRED_LABEL).isEmpty();
  }

  private void relabel(String name) throws IOException {
    Disk disk = new FolderDisk(root);
    Optional<Matcher> label = mirrorLabel(root);
    if (label.isEmpty()) {
      FolderDisk.sync(Files.createFile(root.resolve(name)));
    } else {
      disk.rename(label.get().group(), name);
    }
    disk.syncFolder();
  }

  /**
   * Lets the folder of a stopped node pass to another cluster, whose mark must not reach the old
   * files. A log that was never used is set aside with them.
   */
  public static void unlabel(Settings settings) throws IOException {
    try (DataFolder folder = open(settings)) {
      Disk disk = new FolderDisk(folder.root);
      Invariants.check(LogState.of(folder.log()) != LogState.USED, "a log in use keeps its label");
      Path aside = folder.root.resolve("set-aside-log-" + settings.get(Setting.CLUSTER_ID));
      for (Path file : FolderDisk.filesUnder(folder.log())) {
        FolderDisk.move(folder.log().resolve(file), FolderDisk.make(aside).resolve(file));
      }
      if (FolderDisk.exists(folder.exposures())) {
        FolderDisk.move(
            folder.exposures(),
            folder.root.resolve("set-aside-exposures-" + settings.get(Setting.CLUSTER_ID)));
      }
      disk.list().stream().filter(LABEL.asMatchPredicate()).forEach(disk::delete);
      disk.syncFolder();
    }
  }

  /** Refuses the folder of a node that runs, and leaves its label alone. */
  static void requireStopped(Settings settings) throws IOException {
    lock(settings.path(Setting.DATA_DIR)).close();
  }

  private static FileChannel lock(Path root) throws IOException {
    return LockedFile.hold(root.resolve("lock"), root + " is in use by a running node");
  }

  public static Path logOf(Settings settings) {
    return settings.path(Setting.DATA_DIR).resolve(LOG);
  }

  public static Path shardsOf(Settings settings) {
    return settings.path(Setting.DATA_DIR).resolve(SHARDS);
  }

  public static Path loadingOf(Settings settings) {
    return settings.path(Setting.DATA_DIR).resolve(LOADING);
  }

  /** The cluster's id, or the mirror's. */
  public UUID owner() {
    return owner;
  }

  Path root() {
    return root;
  }

  Path register() {
    return register;
  }

  public Path log() {
    return root.resolve(LOG);
  }

  HeadLog.Settings heads(int nights) {
    return new HeadLog.Settings(() -> new FolderDisk(root.resolve("heads")), nights);
  }

  CatalogShelf catalogs() {
    return new CatalogShelf(
        () -> new FolderDisk(root.resolve(CatalogShelf.FOLDER)), MemoryShare.CATALOG_PAGES.bytes());
  }

  /** Has a folder of counts for each topic. */
  Path counts() {
    return root.resolve(CountBackups.FOLDER);
  }

  /** Where a mirror keeps its consumer groups. */
  Path consumers() {
    return root.resolve("consumers");
  }

  Path exposures() {
    return root.resolve("exposures");
  }

  public Path shards() {
    return root.resolve(SHARDS);
  }

  /** Where a load or a restore writes, before that folder is renamed to {@link #shards}. */
  public Path loading() {
    return root.resolve(LOADING);
  }

  /** Keeps a stopped node from starting, until a load or a restore has filled it. */
  public static void awaitLoad(Settings settings) throws IOException {
    try (DataFolder folder = open(settings)) {
      new FolderDisk(folder.loading());
    }
  }

  void requireNoLoadUnderWay() throws IOException {
    if (FolderDisk.exists(loading())) {
      throw new BadInput(
          "a promotion, a load or a restore did not finish. Run it again, or to start without it,"
              + " delete "
              + loading());
    }
  }

  Path rehearsal() {
    return root.resolve("rehearsal");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void claim(String cluster, String node) throws IOException {
    List<Matcher> labels = labels(root, LABEL);
    for (Matcher label : labels) {
      requireKnownFormat(root, label);
      refuseUnless("belongs to cluster", label.group(2), cluster);
      refuseUnless("belongs to node", label.group(3), node);
    }
    // An earlier format's label may stay: its release refuses a folder with any later one.
    String own = "skytile-format-%s-cluster-%s-node-%s".formatted(FORMAT, cluster, node);
    if (labels.stream().map(Matcher::group).noneMatch(own::equals)) {
      PrivateFiles.write(root.resolve(own), "");
    }
  }

  private static void requireKnownFormat(Path root, Matcher label) {
    BadInput.require(
        Integer.parseInt(label.group(1)) <= FORMAT,
        "%s was written in format %s, and this release reads formats 1 to %s. Run a later release."
            .formatted(root, label.group(1), FORMAT));
  }

  private static List<Matcher> labels(Path root, Pattern pattern) throws IOException {
    try (Stream<Path> entries = Files.list(root)) {
      return entries
          .map(entry -> pattern.matcher(String.valueOf(entry.getFileName())))
          .filter(Matcher::matches)
          .toList();
    }
  }

  private void refuseUnless(String relation, String found, String wanted) {
    if (!found.equals(wanted)) {
      throw new BadInput(
          "%s %s %s, not %s. Point data-dir at this node's own folder, or at an empty one."
              .formatted(root, relation, found, wanted));
    }
  }
}
