package skytile.telescope;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.telescope.FileHashes.Version;
import skytile.world.BadInput;

/**
 * The manifests at any depth of a watched folder. Sent files may stay there for months, so the
 * usual look examines the folder itself, what has lately changed, and only the next few of all the
 * rest. That may find a manifest late, and so only {@link #lookAtAll} can show that there is none.
 * For one thread.
 */
final class ManifestIndex {
  /** A file's time moves in steps of up to this, so it may hide a change for so long. */
  private static final Duration TIME_STEP = Duration.ofSeconds(2);

  /** Longer than the pause between a night's exposures. */
  private static final Duration LATELY = Duration.ofMinutes(2);

  private static final int OTHERS_A_LOOK = 2000;

  /** Only its file system's administrator can read it, and no writer uses it. */
  private static final String SALVAGE = "lost+found";

  /** How the system says that a link leads nowhere, other than to a name that is not there. */
  private static final Pattern DEAD_END = Pattern.compile("symbolic links|Not a directory");

  /** As much of a manifest as its place in the queue needs. */
  record Entry(long id, long previous, long digest) {}

  /** The digest is that of a seal of release 4, which it may be. */
  record Unsound(String reason, String digest) {}

  /** A copier may set a folder's time back, but not the time of its last change. */
  private record State(Version version, Optional<Object> changed) {
    static Optional<State> of(Path path) throws IOException {
      try {
        Optional<Version> version = Version.of(path);
        Optional<Object> changed =
            version.filter(Version::isFolder).isPresent()
                ? Optional.of(Files.getAttribute(path, "unix:ctime"))
                : Optional.empty();
        return version.map(it -> new State(it, changed));
      } catch (NoSuchFileException _) {
        return Optional.empty();
      } catch (FileSystemException e) {
        if (DEAD_END.matcher(String.valueOf(e.getReason())).find()) {
          return Optional.empty();
        }
        throw e;
      }
    }
  }

  /** A folder's share is away. What it held, and may gain meanwhile, is not deleted but hidden. */
  private static final class Vanished extends FileSystemException {
    final transient Path folder;

    Vanished(Path folder, String how) {
      super(folder.toString(), null, how);
      this.folder = folder;
    }
  }

  /** A folder, a manifest, or a link that may come to lead to a folder. */
  private static final class Node {
    Optional<State> state = Optional.empty();
    long changedNanos;

    /** Whether it was read after its time could last have hidden a change. */
    boolean isCurrent;

    Optional<Entry> entry = Optional.empty();

    /** All that a folder had at its last listing. */
    Set<Path> children = Set.of();

    /** Only a folder has one. */
    Optional<Mounts.Place> place = Optional.empty();

    Optional<Version> version() {
      return state.map(State::version);
    }
  }

  private final Path folder;
  private final LongSupplier nanoTime;
  private final Mounts.Source mounts;
  private final KnownShares shares;
  private final Map<Path, Node> nodes = new HashMap<>();

  /**
   * The one that has gone longest without a look is first. New manifests mostly show in their
   * folders, which therefore do not queue behind the old ones.
   */
  private final SequencedSet<Path> foldersInTurn = new LinkedHashSet<>();

  private final SequencedSet<Path> manifestsInTurn = new LinkedHashSet<>();
  private final Set<Path> lively = new HashSet<>();

  private String origin = "";

  final NavigableMap<Long, Map<Path, Entry>> byId = new TreeMap<>();

  /** The files that are named as manifests and are none, or none yet. */
  final Map<Path, Unsound> unsound = new HashMap<>();

  /** What could not be read, with the reason. It may hide manifests. */
  final Map<Path, String> unreadable = new HashMap<>();

  /** The ids whose manifests have come or changed. Its user takes them out. */
  final Set<Long> changed = new HashSet<>();

  ManifestIndex(Path folder, KnownShares shares, LongSupplier nanoTime, Mounts.Source mounts) {
    this.shares = shares;
    this.mounts = mounts;
    this.folder = FileNames.absolute(folder);
    this.nanoTime = nanoTime;
  }

  void look() throws IOException {
    Set<Path> due = new HashSet<>(lively);
    for (SequencedSet<Path> turns : List.of(foldersInTurn, manifestsInTurn)) {
      for (int left = Math.min(OTHERS_A_LOOK, turns.size()); left > 0; left--) {
        due.add(turns.getFirst());
        turns.addLast(turns.getFirst());
      }
    }
    examine(due);
  }

  /** Finds every manifest that was there when it began, unless something is {@link #unreadable}. */
  void lookAtAll() throws IOException {
    examine(
        nodes.entrySet().parallelStream()
            .filter(it -> mayHaveChanged(it.getKey(), it.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(HashSet::new)));
  }

  private static boolean mayHaveChanged(Path path, Node node) {
    try {
      return !node.isCurrent || !State.of(path).equals(node.state);
    } catch (IOException _) {
      return true;
    }
  }

  private void examine(Set<Path> due) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    checkHasNotVanished(folder);
    due.addAll(unreadable.keySet());
    due.remove(folder);
    examine(folder, !nodes.isEmpty());
    due.stream().filter(nodes::containsKey).forEach(path -> examine(path, true));
    shares
        .awayAfterLook(this::placeOf, unreadable.keySet())
        .forEach((path, how) -> unreadable.put(path, path + ": " + how));
  }

  private Optional<Mounts.Place> placeOf(Path path) {
    return Optional.ofNullable(nodes.get(path)).flatMap(it -> it.place);
  }

  /** The {@link FolderOrigin} of the watched folder, as it was last seen. */
  String origin() {
    return origin;
  }

  private long mountsAbove(Path path) {
    return path.equals(folder)
        ? 0
        : placeOf(FileNames.folderOf(path)).map(Mounts.Place::mounts).orElse(0L);
  }

  /** At the first look, nothing has changed lately. */
  private void examine(Path path, boolean isNews) {
    Node node = nodes.computeIfAbsent(path, _ -> new Node());
    (FileNames.isManifest(path) ? manifestsInTurn : foldersInTurn).add(path);
    try {
      Optional<State> state = State.of(path);
      long nowNanos = nanoTime.getAsLong();
      if (!state.equals(node.state)) {
        if (node.state.isPresent() && !keyOf(state).equals(keyOf(node.state))) {
          checkHasNotVanished(path);
        }
        node.place =
            state.filter(it -> it.version.isFolder()).isPresent()
                ? Optional.of(mounts.now().placeOf(path))
                : Optional.empty();
        shares.note(path, node.place, mountsAbove(path));
        if (path.equals(folder) && node.place.isPresent()) {
          origin = FolderOrigin.of(node.place.get().real());
        }
        node.state = state;
        node.changedNanos = nowNanos;
        node.isCurrent = false;
        if (isNews) {
          lively.add(path);
        }
      } else if (nowNanos - node.changedNanos > LATELY.toNanos()) {
        lively.remove(path);
      }
      if (!node.isCurrent) {
        read(path, node, isNews);
        node.isCurrent =
            nowNanos - node.changedNanos > TIME_STEP.toNanos() || (!isNews && isLongSealed(node));
      }
      unreadable.remove(path);
    } catch (Vanished e) {
      unreadable.put(e.folder, String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      unreadable.put(path, e.toString());
    }
  }

  private static Optional<Object> keyOf(Optional<State> state) {
    return state.flatMap(it -> it.version.key());
  }

  /** Nor may any folder above it have. One whose own name is taken away is deleted. */
  private void checkHasNotVanished(Path path) throws IOException {
    if (!path.equals(folder)) {
      checkHasNotVanished(FileNames.folderOf(path));
    }
    Node node = nodes.get(path);
    if (node == null || node.place.isEmpty()) {
      return;
    }
    // The dot has an automounter bring back a share that it had only laid aside.
    Optional<State> now = State.of(path.resolve("."));
    if (now.isEmpty() && node.place.get().isStillLinkedFrom(path)) {
      throw new Vanished(path, shares.explain(Mounts.LINK_GONE));
    } else if (now.isPresent()
        && !keyOf(now).equals(keyOf(node.state))
        && mounts.now().placeOf(path).isUnmountedFrom(node.place.orElseThrow())) {
      throw new Vanished(path, shares.explain(Mounts.UNMOUNTED));
    }
  }

  /** So that a start does not read all old manifests twice. */
  private static boolean isLongSealed(Node node) {
    Instant before = Instant.now().minus(LATELY);
    return node.entry.isPresent()
        && node.version().filter(it -> it.modified().toInstant().isBefore(before)).isPresent();
  }

  private void read(Path path, Node node, boolean isNews) throws IOException {
    boolean isFolder = node.version().filter(Version::isFolder).isPresent();
    Set<Path> before = node.children;
    Set<Path> children = isFolder && !isAlsoAbove(path, node) ? childrenOf(path, before) : Set.of();
    if (!children.containsAll(before)) {
      checkHasNotVanished(path);
    }
    node.children = children;
    before.stream().filter(child -> !node.children.contains(child)).forEach(this::forget);
    for (Path child : node.children) {
      // A folder may have taken the place of a file.
      if (!nodes.containsKey(child)
          && !(before.contains(child) && FileNames.isTable(child))
          && (FileNames.isManifest(child) || mayLeadToAFolder(child))) {
        examine(child, isNews);
      }
    }
    unsound.remove(path);
    Optional<ExposureManifest> manifest = Optional.empty();
    if (!isFolder && FileNames.isManifest(path) && node.state.isPresent()) {
      ManifestText text = ManifestText.of(path);
      try {
        manifest = Optional.of(text.manifest());
      } catch (BadInput e) {
        String digest = FileHashes.digestOf(text.hashes.values());
        unsound.put(path, new Unsound(String.valueOf(e.getMessage()), digest));
      }
    }
    enter(path, node, manifest.map(it -> new Entry(it.id(), it.previous(), it.digest())));
  }

  private static boolean mayLeadToAFolder(Path path) {
    try {
      BasicFileAttributes own =
          Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return own.isDirectory() || (own.isSymbolicLink() && !Files.isRegularFile(path));
    } catch (IOException cannotTell) {
      return true;
    }
  }

  /** So that a link to a folder above it is not followed for ever. Keys alone are used again. */
  private boolean isAlsoAbove(Path path, Node node) throws IOException {
    Optional<Object> key = node.version().flatMap(Version::key);
    for (Path above = path.getParent(); above != null; above = above.getParent()) {
      Node other = nodes.get(above);
      if (other != null
          && other.version().flatMap(Version::key).equals(key)
          && Files.isSameFile(above, path)) {
        return true;
      }
    }
    return false;
  }

  /**
   * A hidden or temporary name is one that its writer will change. Tables are found by manifests.
   */
  private static Set<Path> childrenOf(Path folder, Set<Path> known) throws IOException {
    try {
      List<Path> children = new ArrayList<>(Listing.children(folder));
      children.removeIf(
          it ->
              !known.contains(it)
                  && (Listing.isTemporary(it) || FileNames.isSkipped(it) || it.endsWith(SALVAGE)));
      return Set.copyOf(children);
    } catch (NoSuchFileException | NotDirectoryException goneSinceItWasSeen) {
      return Set.of();
    }
  }

  private void enter(Path path, Node node, Optional<Entry> entry) {
    if (entry.equals(node.entry)) {
      return;
    }
    node.entry.ifPresent(
        old -> {
          byId.computeIfPresent(
              old.id, (_, all) -> all.remove(path) != null && all.isEmpty() ? null : all);
          changed.add(old.id);
        });
    entry.ifPresent(
        now -> {
          byId.computeIfAbsent(now.id, _ -> new HashMap<>()).put(path, now);
          changed.add(now.id);
        });
    node.entry = entry;
  }

  private void forget(Path path) {
    Node node = nodes.remove(path);
    if (node != null) {
      shares.note(path, Optional.empty(), 0);
      lively.remove(path);
      foldersInTurn.remove(path);
      manifestsInTurn.remove(path);
      unsound.remove(path);
      unreadable.remove(path);
      enter(path, node, Optional.empty());
      node.children.forEach(this::forget);
    }
  }
}
