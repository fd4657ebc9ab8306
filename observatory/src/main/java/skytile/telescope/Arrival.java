package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * One place in a watched folder's queue: a file, a folder of chip files, or files whose names
 * differ only in the chip, and after them the file of coverage that is named for them.
 *
 * @param fingerprint of its paths when they were listed
 */
record Arrival(String name, List<Path> paths, long fingerprint) {
  /** The queue that these entries of a folder make, in order. */
  static List<Arrival> among(List<Path> entries) throws IOException {
    Map<String, List<Path>> byName = new HashMap<>();
    Map<String, String> byStem = new HashMap<>();
    Map<String, String> missingByStem = new HashMap<>();
    Map<Boolean, List<Path>> isCoverage =
        entries.stream()
            .filter(Arrival::isSendable)
            .sorted()
            .collect(Collectors.partitioningBy(FileNames::isCoverage));
    List<Path> coverage = isCoverage.getOrDefault(true, List.of());
    for (Path path : isCoverage.getOrDefault(false, List.of())) {
      String name = placeOf(path);
      byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(path);
      if (!coverage.isEmpty()) {
        // The coverage goes with e7.fits, and not with the e7-chip2.fits.missing beside it.
        (FileNames.isMissingChip(path) ? missingByStem : byStem)
            .putIfAbsent(FileNames.stem(path), name);
      }
    }
    missingByStem.forEach(byStem::putIfAbsent);
    for (Path path : coverage) {
      String name = byStem.getOrDefault(FileNames.stem(path), placeOf(path));
      byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(path);
    }
    List<Arrival> queue = new ArrayList<>();
    for (String name : FileNames.inOrder(byName.keySet())) {
      List<Path> paths = byName.getOrDefault(name, List.of());
      if (!paths.stream().allMatch(FileNames::isMissingChip)) {
        queue.add(new Arrival(name, paths, fingerprint(paths)));
      }
    }
    return queue;
  }

  private static String placeOf(Path path) {
    return FileNames.withoutChip(FileNames.nameOf(path).replace(FileNames.MISSING, ""));
  }

  static boolean isSendable(Path entry) {
    return !Listing.isTemporary(entry)
        && !FileNames.isSkipped(entry)
        && (FileNames.standsForAChip(entry) || Listing.isFolder(entry));
  }

  boolean isChips() {
    return Listing.isFolder(paths.getFirst()) || !name.equals(FileNames.nameOf(paths.getFirst()));
  }

  /** The paths that need evidence of being finished. */
  List<Path> written() {
    return paths.stream().filter(path -> !FileNames.isMissingChip(path)).toList();
  }

  /** All its files, tables or not. */
  List<Path> files() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(Listing.below(path).named());
    }
    return files;
  }

  /** Its tables, and the files that say that one is missing. */
  List<Path> tablesAndMissing() throws IOException {
    return files().stream().filter(FileNames::standsForAChip).toList();
  }

  /** Whether it has a file of coverage, or one that says that none will come. */
  boolean hasCoverageFile() throws IOException {
    return files().stream().anyMatch(FileNames::isCoverage);
  }

  /** Whether it has such a file, and no detections. */
  boolean isOnlyCoverage() throws IOException {
    List<Path> tables = tablesAndMissing();
    return !tables.isEmpty() && tables.stream().allMatch(FileNames::isCoverage);
  }

  /** When the last of its paths came or changed, by the file system's clock. */
  Instant came() throws IOException {
    Instant came = Instant.EPOCH;
    for (Path path : paths) {
      Instant changed = Copies.Times.of(path).changed();
      came = changed.isAfter(came) ? changed : came;
    }
    return came;
  }

  /** Changes when any of these is written, replaced, or as a folder gains or loses a file. */
  static long fingerprint(List<Path> paths) throws IOException {
    long hash = 0;
    for (Path path : paths) {
      hash = hash * 1_000_003 + FileNames.nameOf(path).hashCode();
      try {
        BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
        hash = hash * 1_000_003 + file.size();
        hash = hash * 1_000_003 + file.lastModifiedTime().to(TimeUnit.NANOSECONDS);
      } catch (NoSuchFileException renamedSinceListed) {
        hash++;
      }
    }
    return hash;
  }
}
