package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One place in a watched folder's queue: a file, a folder of chip files, or files whose names
 * differ only in the chip.
 *
 * @param done whether the writer has left a marker to say that it is whole
 */
record Arrival(String name, List<Path> paths, Kind kind, boolean done) {
  static final String DONE = ".done";
  static final String SKIP = ".skip";

  enum Kind {
    FILE,
    CHIPS,
    /** Under a name that its writer will change. */
    TEMPORARY,
    /** Renamed by the operator. */
    SKIPPED,
    OTHER
  }

  /** The folder's queue, in order. */
  static List<Arrival> list(Path folder) throws IOException {
    List<Path> all;
    try (Stream<Path> listing = Files.list(folder)) {
      all = listing.filter(path -> !FileNames.isHidden(path)).sorted().toList();
    }
    Set<String> names = all.stream().map(FileNames::nameOf).collect(Collectors.toSet());
    Map<String, List<Path>> byName = new TreeMap<>();
    for (Path path : all) {
      String name = FileNames.nameOf(path);
      if (!name.endsWith(DONE)) {
        byName.computeIfAbsent(FileNames.withoutChip(name), _ -> new ArrayList<>()).add(path);
      }
    }
    List<Arrival> queue = new ArrayList<>();
    for (String name : FileNames.inOrder(byName.keySet())) {
      List<Path> paths = byName.getOrDefault(name, List.of());
      boolean done = paths.stream().allMatch(path -> names.contains(FileNames.nameOf(path) + DONE));
      queue.add(new Arrival(name, paths, kindOf(name, paths.getFirst()), done));
    }
    return queue;
  }

  static boolean isTemporary(Path path) {
    return FileNames.nameOf(path)
        .toLowerCase(Locale.ROOT)
        .matches(".*\\.(tmp|temp|part|partial|filepart)(\\..*)?");
  }

  private static Kind kindOf(String name, Path first) {
    if (name.endsWith(SKIP)) {
      return Kind.SKIPPED;
    } else if (isTemporary(first)) {
      return Kind.TEMPORARY;
    } else if (Files.isDirectory(first)) {
      return Kind.CHIPS;
    } else if (!FileNames.isTable(first)) {
      return Kind.OTHER;
    }
    return name.equals(FileNames.nameOf(first)) ? Kind.FILE : Kind.CHIPS;
  }

  /** All its files, tables or not. */
  List<Path> files() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(Files.isDirectory(path) ? FileNames.filesBelow(path) : List.of(path));
    }
    return files;
  }

  List<Path> tables() throws IOException {
    return files().stream().filter(file -> FileNames.isTable(file) && !isTemporary(file)).toList();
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
