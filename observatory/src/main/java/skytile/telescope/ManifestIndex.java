package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import skytile.telescope.FileHashes.Version;
import skytile.world.BadInput;

/**
 * The manifests at any depth of a watched folder. Sent files may stay there for months, so a look
 * examines the folder itself, what has lately changed, and only the next few of all the rest. For
 * one thread.
 */
final class ManifestIndex {
  /** A file's time moves in steps of up to this, so it may hide a change for so long. */
  private static final Duration TIME_STEP = Duration.ofSeconds(2);

  /** Longer than the pause between a night's exposures. */
  private static final Duration LATELY = Duration.ofMinutes(2);

  private static final int OTHERS_A_LOOK = 2000;

  /** As much of a manifest as its place in the queue needs. */
  record Entry(long id, long previous, long digest) {}

  /** The digest is that of a seal of release 4, which it may be. */
  record Unsound(String reason, String digest) {}

  /** A folder or a manifest. */
  private static final class Node {
    Optional<Version> version = Optional.empty();
    long changedNanos;

    /** Whether it was read after its time could last have hidden a change. */
    boolean isCurrent;

    Optional<Entry> entry = Optional.empty();

    /** All that a folder had at its last listing. */
    Set<Path> children = Set.of();
  }

  private final Path folder;
  private final LongSupplier nanoTime;

  /** The one that has gone longest without a look is first. */
  private final SequencedMap<Path, Node> nodes = new LinkedHashMap<>();

  private final Set<Path> lively = new HashSet<>();

  /** So that a link to a folder above it is not followed for ever. */
  private final Map<Object, Path> foldersByKey = new HashMap<>();

  final NavigableMap<Long, Map<Path, Entry>> byId = new TreeMap<>();

  /** The files that are named as manifests and are none, or none yet. */
  final Map<Path, Unsound> unsound = new HashMap<>();

  /** What could not be read, with the reason. It may hide manifests, and holds nothing up. */
  final Map<Path, String> unreadable = new HashMap<>();

  /** The ids whose manifests have come or changed. Its user takes them out. */
  final Set<Long> changed = new HashSet<>();

  ManifestIndex(Path folder, LongSupplier nanoTime) {
    this.folder = FileNames.absolute(folder);
    this.nanoTime = nanoTime;
  }

  void look() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Set<Path> due = new HashSet<>(lively);
    for (int left = Math.min(OTHERS_A_LOOK, nodes.size()); left > 0; left--) {
      Map.Entry<Path, Node> next = nodes.firstEntry();
      nodes.putLast(next.getKey(), next.getValue());
      due.add(next.getKey());
    }
    boolean isFirst = nodes.isEmpty();
    examine(folder, !isFirst);
    due.stream().filter(nodes::containsKey).forEach(path -> examine(path, true));
  }

  /** At the first look, nothing has changed lately. */
  private void examine(Path path, boolean isNews) {
    Node node = nodes.computeIfAbsent(path, _ -> new Node());
    try {
      Optional<Version> version = Version.of(path);
      long nowNanos = nanoTime.getAsLong();
      if (!version.equals(node.version)) {
        node.version = version;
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
        node.isCurrent = nowNanos - node.changedNanos > TIME_STEP.toNanos();
      }
      unreadable.remove(path);
    } catch (IOException e) {
      unreadable.put(path, e.toString());
    }
  }

  private void read(Path path, Node node, boolean isNews) throws IOException {
    boolean isFolder = node.version.filter(Version::isFolder).isPresent();
    Set<Path> before = node.children;
    node.children = isFolder && isFirstPathTo(path, node) ? childrenOf(path) : Set.of();
    before.stream().filter(child -> !node.children.contains(child)).forEach(this::forget);
    for (Path child : node.children) {
      if (!before.contains(child) && (FileNames.isManifest(child) || Files.isDirectory(child))) {
        examine(child, isNews);
      }
    }
    unsound.remove(path);
    Optional<ExposureManifest> manifest = Optional.empty();
    if (!isFolder && FileNames.isManifest(path) && node.version.isPresent()) {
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

  private boolean isFirstPathTo(Path path, Node node) throws IOException {
    Object key = node.version.flatMap(Version::key).orElse(path.toRealPath());
    Path first = foldersByKey.computeIfAbsent(key, _ -> path);
    if (!first.equals(path) && path.startsWith(first)) {
      return false;
    }
    foldersByKey.put(key, path);
    return true;
  }

  /**
   * A hidden or temporary name is one that its writer will change. Tables are found by manifests.
   */
  private static Set<Path> childrenOf(Path folder) throws IOException {
    try {
      List<Path> children = new ArrayList<>(Listing.children(folder));
      children.removeIf(it -> Listing.isTemporary(it) || FileNames.isSkipped(it));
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
      lively.remove(path);
      unsound.remove(path);
      unreadable.remove(path);
      enter(path, node, Optional.empty());
      node.children.forEach(this::forget);
    }
  }
}
