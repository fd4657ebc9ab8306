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
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One place in a watched folder's queue: a file, a folder of chip files, or files whose names
 * differ only in the chip, and after them the file of coverage that is named for them.
 *
 * @param paths none, if only a seal has come
 * @param seals those that lie beside the paths, whole or not
 * @param unfinished the files beside the paths that will become its own
 * @param fingerprint of its paths when they were listed
 */
record Arrival(
    String name, List<Path> paths, List<Path> seals, List<Path> unfinished, long fingerprint) {
  /** The queue that these entries of a folder make, in order. */
  static List<Arrival> among(List<Path> entries) throws IOException {
    // A seal keeps the place of what it seals.
    Map<Path, List<Path>> bySealed =
        entries.stream()
            .filter(path -> isSendable(path) || FileNames.isSeal(path))
            .collect(Collectors.groupingBy(Arrival::placeHeld));
    List<Path> places = bySealed.keySet().stream().sorted().toList();
    Map<String, String> byStem = new HashMap<>();
    // The coverage goes with e7.fits, and not with the e7-chip2.fits.missing beside it.
    Stream.concat(
            places.stream().filter(path -> !FileNames.isMissingChip(path) && isSendable(path)),
            places.stream())
        .filter(path -> !FileNames.isCoverage(path))
        .forEach(path -> byStem.putIfAbsent(FileNames.stem(path), placeOf(path)));
    Map<String, List<Path>> byName = new HashMap<>();
    for (boolean isCoverage : List.of(false, true)) {
      for (Path path : places) {
        if (FileNames.isCoverage(path) == isCoverage) {
          // Loose chips have no file or folder of their own name, but may have the seal e7.done.
          String name =
              isCoverage || !isSendable(path)
                  ? byStem.getOrDefault(FileNames.stem(path), placeOf(path))
                  : placeOf(path);
          byName
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .addAll(bySealed.getOrDefault(path, List.of()));
        }
      }
    }
    List<Arrival> queue = new ArrayList<>();
    for (String name : FileNames.inOrder(byName.keySet())) {
      List<Path> all = byName.getOrDefault(name, List.of());
      List<Path> paths = all.stream().filter(path -> !FileNames.isSeal(path)).toList();
      if (!all.stream().allMatch(FileNames::isMissingChip)) {
        List<Path> seals = all.stream().filter(FileNames::isSeal).toList();
        queue.add(new Arrival(name, paths, seals, List.of(), fingerprint(paths)));
      }
    }
    return queue;
  }

  /**
   * This with those of some unfinished files that only {@link Readiness} can judge: a chip's, which
   * it may go without, and a further copy of a file that may be sealed.
   */
  Arrival with(List<Path> temporary) {
    List<Path> own = new ArrayList<>();
    for (Path file : temporary) {
      Path later = Listing.finalPath(file);
      Path place = FileNames.sealed(later);
      if (FileNames.namesAChip(place)
          ? placeOf(place).equals(name)
          : !seals.isEmpty()
              && pathsAndSeals().stream().map(FileNames::absolute).anyMatch(later::equals)) {
        own.add(file);
      }
    }
    return new Arrival(name, paths, seals, own, fingerprint);
  }

  /** By its name alone, which keeps the path as the folder's listing gave it. */
  private static Path placeHeld(Path entry) {
    return FileNames.isSeal(entry)
        ? entry.resolveSibling(FileNames.sealed(entry).getFileName())
        : entry;
  }

  private static String placeOf(Path path) {
    return FileNames.withoutChip(FileNames.nameOf(path).replace(FileNames.MISSING, ""));
  }

  static boolean isSendable(Path entry) {
    return !Listing.isTemporary(entry)
        && !FileNames.isSkipped(entry)
        && !FileNames.isSeal(entry)
        && (FileNames.standsForAChip(entry) || Listing.isFolder(entry));
  }

  /** For one that {@link #hasDetections}. */
  boolean isChips() {
    return Listing.isFolder(paths.getFirst()) || !name.equals(FileNames.nameOf(paths.getFirst()));
  }

  /** What {@code skytile seal} takes to seal all of it. */
  String sealName() {
    Path first = paths.getFirst();
    return name.equals(FileNames.nameOf(first)) ? first.toString() : FileNames.stem(first);
  }

  /** The seal of all of it, as against a chip's or the coverage's. */
  Optional<Seal> ownSeal() throws IOException {
    for (Path file : seals) {
      Path sealed = FileNames.sealed(file);
      boolean isOfAPart =
          FileNames.isCoverage(sealed)
              || FileNames.isMissingChip(sealed)
              || FileNames.namesAChip(sealed);
      Optional<Seal> seal = isOfAPart ? Optional.empty() : Seal.read(file);
      if (seal.isPresent()) {
        return seal;
      }
    }
    return Optional.empty();
  }

  List<Path> allSeals(Listing inside) {
    return Stream.concat(seals.stream(), inside.named().stream().filter(FileNames::isSeal))
        .toList();
  }

  List<Path> pathsAndSeals() {
    return Stream.concat(paths.stream(), seals.stream()).toList();
  }

  /** All its files at any depth, tables or not, but for the seals beside it. */
  Listing listing() throws IOException {
    Listing all = new Listing(new ArrayList<>(), new ArrayList<>(unfinished));
    for (Path path : paths) {
      Listing below = Listing.below(path);
      all.named().addAll(below.named());
      all.temporary().addAll(below.temporary());
    }
    return all;
  }

  /** Its tables, and the files that say that one is missing. */
  List<Path> tablesAndMissing() throws IOException {
    return listing().named().stream().filter(FileNames::standsForAChip).toList();
  }

  /** The tables of another entry of its folder, whose name may not fit the locale. */
  List<Path> filesOfItsNeighbour(String other) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path entry : Listing.children(FileNames.folderOf(paths.getFirst()))) {
      if (placeOf(entry).equals(other)) {
        Listing.below(entry).named().stream().filter(FileNames::isTable).forEach(files::add);
      }
    }
    return files;
  }

  /**
   * Its tables, the files that say that one is missing, its seals and its unfinished tables. A
   * pipeline's log may go on growing.
   */
  List<Path> allThatMatters() throws IOException {
    Listing inside = listing();
    return Stream.of(
            inside.named().stream().filter(FileNames::standsForAChip),
            allSeals(inside).stream(),
            inside.temporary().stream().sorted())
        .flatMap(files -> files)
        .toList();
  }

  /** Whether it has a file of coverage, or one that says that none will come. */
  boolean hasCoverageFile() throws IOException {
    return tablesAndMissing().stream().anyMatch(FileNames::isCoverage);
  }

  /** Whether it has a table of any chips but these. */
  boolean hasDetections(List<Integer> except) throws IOException {
    return tablesAndMissing().stream()
        .anyMatch(
            file ->
                FileNames.isTable(file)
                    && !FileNames.isCoverage(file)
                    && !FileNames.isOfChips(file, except));
  }

  long fingerprintWithout(List<Integer> chips) throws IOException {
    return fingerprint(without(chips).files());
  }

  Parcel without(List<Integer> chips) throws IOException {
    return Parcel.of(tablesAndMissing()).without(chips);
  }

  /** When the last of its paths, or else seals, came or changed, by the file system's clock. */
  Instant came() throws IOException {
    return lastChange(paths.isEmpty() ? seals : paths);
  }

  /** The same at any depth. A folder's own time does not move when a file in it is written. */
  Instant cameInFull() throws IOException {
    return lastChange(Stream.concat(paths.stream(), tablesAndMissing().stream()).toList());
  }

  private static Instant lastChange(List<Path> paths) throws IOException {
    Instant came = Instant.EPOCH;
    for (Path path : paths) {
      Instant changed = FileTimes.changeOf(path);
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
