package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The entries of a watched folder that still matter, so that a look examines only what is new. The
 * names are read again whenever the folder's time moves. A retired entry comes back when a file of
 * the same exposure comes, or when its turn in a slow round shows that it has changed. For one
 * thread.
 */
final class FolderIndex {
  /** A folder's time moves in steps of up to this, so it may hide a change for so long. */
  private static final Duration TIME_STEP = Duration.ofSeconds(2);

  private static final int RETIRED_A_LOOK = 200;

  private final Path folder;
  private final Set<Path> all = new HashSet<>();
  private final Set<String> names = new HashSet<>();
  private final Set<Path> open = new HashSet<>();
  private final Map<String, Set<Path>> retiredByStem = new HashMap<>();

  /** With their fingerprints. The one that has gone longest without a look is first. */
  private final SequencedMap<Path, Long> retired = new LinkedHashMap<>();

  private List<Object> version = List.of();
  private long versionSeenNanos;
  private boolean isCurrent;

  FolderIndex(Path folder) {
    this.folder = folder;
  }

  /** The folder as it is now, without what is retired. */
  Listing listing() throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(folder, BasicFileAttributes.class);
    List<Object> now = Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime());
    if (!now.equals(version)) {
      version = now;
      versionSeenNanos = System.nanoTime();
      isCurrent = false;
    }
    if (!isCurrent) {
      boolean isLast = System.nanoTime() - versionSeenNanos > TIME_STEP.toNanos();
      Set<Path> found = new HashSet<>(Listing.children(folder));
      all.stream().filter(path -> !found.contains(path)).toList().forEach(this::gone);
      found.stream().filter(path -> !all.contains(path)).forEach(this::came);
      isCurrent = isLast;
    }
    examineRetired(RETIRED_A_LOOK);
    return Listing.of(open, names::contains);
  }

  void retire(Collection<Path> entries) throws IOException {
    for (Path entry : entries) {
      if (open.contains(entry)) {
        retired.put(entry, Arrival.fingerprint(List.of(entry)));
        retiredByStem.computeIfAbsent(stemOf(entry), _ -> new HashSet<>()).add(entry);
        open.remove(entry);
      }
    }
  }

  /** Reopens those that have changed, among so many. */
  void examineRetired(int most) throws IOException {
    for (int left = Math.min(most, retired.size()); left > 0 && !retired.isEmpty(); left--) {
      Map.Entry<Path, Long> next = retired.firstEntry();
      retired.putLast(next.getKey(), next.getValue());
      if (Arrival.fingerprint(List.of(next.getKey())) != next.getValue()) {
        reopen(next.getKey());
      }
    }
  }

  void reopenAll() {
    open.addAll(all);
    retired.clear();
    retiredByStem.clear();
  }

  private void came(Path entry) {
    all.add(entry);
    names.add(FileNames.nameOf(entry));
    open.add(entry);
    reopen(entry);
  }

  void reopen(Path entry) {
    Set<Path> same = Objects.requireNonNullElse(retiredByStem.remove(stemOf(entry)), Set.of());
    same.forEach(retired::remove);
    open.addAll(same);
  }

  private void gone(Path entry) {
    names.remove(FileNames.nameOf(entry));
    all.remove(entry);
    open.remove(entry);
    if (retired.remove(entry) != null) {
      retiredByStem.computeIfPresent(
          stemOf(entry), (_, same) -> same.remove(entry) && same.isEmpty() ? null : same);
    }
  }

  private static String stemOf(Path entry) {
    return FileNames.stem(FileNames.sealed(entry));
  }
}
