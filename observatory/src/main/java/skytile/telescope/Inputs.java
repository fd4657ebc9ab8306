package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.world.BadInput;

/**
 * The files that one run of ingest is given. Files that the user names count as finished, so they
 * need no seal; but one that is there is checked, and any sign of a writer at work refuses them.
 *
 * @param hashes what the seals demand, by {@link FileNames#absolute} path
 * @param seals for each sealed file, the longest seal that lists it
 * @param sealedCoverage files of coverage beside the paths that have a seal, by their stems
 */
record Inputs(
    List<Path> paths,
    List<Path> tables,
    List<Path> skips,
    List<Path> missingChips,
    Map<Path, String> hashes,
    Map<Path, Seal> seals,
    List<SealAbove> above,
    Map<String, Path> sealedCoverage,
    long fingerprint) {
  /** Time for a writer to show that it goes on. */
  private static final long QUIET_MILLIS = 1000;

  static Inputs of(List<Path> paths, Consumer<String> notes) throws IOException {
    Set<Path> tables = new LinkedHashSet<>();
    List<Path> skips = new ArrayList<>();
    List<Path> missingChips = new ArrayList<>();
    Set<Path> found = new LinkedHashSet<>();
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new NoSuchFileException(path.toString());
      }
      for (Path file : finished(path)) {
        if (FileNames.isSkipped(file)) {
          skips.add(file);
        } else if (FileNames.isSeal(file)) {
          found.add(FileNames.absolute(file));
        } else if (FileNames.isMissingChip(file)) {
          missingChips.add(file);
        } else if (file.equals(path) || FileNames.isTable(file) || !Files.isRegularFile(file)) {
          checkIsFinished(file);
          tables.add(file);
        } else {
          notes.accept("ignoring " + file + ", which is not named as a table");
        }
      }
      found.addAll(sealsBeside(FileNames.absolute(path)));
    }
    BadInput.require(!tables.isEmpty(), "there are no table files in " + paths);
    List<Path> all = List.copyOf(tables);
    Inputs inputs =
        new Inputs(
            paths,
            all,
            skips,
            missingChips,
            new HashMap<>(),
            new HashMap<>(),
            new ArrayList<>(),
            sealedCoverageBeside(paths),
            Arrival.fingerprint(all));
    Set<Path> given = all.stream().map(FileNames::absolute).collect(Collectors.toSet());
    Set<String> givenUp =
        skips.stream().map(FileNames::unskipped).map(FileNames::stem).collect(Collectors.toSet());
    for (Path seal : found) {
      Path sealed = FileNames.sealed(seal);
      if (Files.exists(sealed) || !givenUp.contains(FileNames.stem(sealed))) {
        inputs.take(seal, given);
      }
    }
    for (Path seal : sealsAbove(given)) {
      if (!found.contains(seal)) {
        inputs.takeFromAbove(seal, given);
      }
    }
    return inputs;
  }

  private static Map<String, Path> sealedCoverageBeside(List<Path> paths) throws IOException {
    List<Path> given =
        paths.stream().map(FileNames::absolute).filter(it -> it.getParent() != null).toList();
    Set<Path> folders = given.stream().map(FileNames::folderOf).collect(Collectors.toSet());
    Set<String> stems = given.stream().map(FileNames::stem).collect(Collectors.toSet());
    Map<String, Path> found = new HashMap<>();
    for (Path folder : folders) {
      for (Path seal : Files.isReadable(folder) ? Listing.children(folder) : List.<Path>of()) {
        if (FileNames.isSeal(seal) && FileNames.isCoverage(FileNames.sealed(seal))) {
          String stem = FileNames.stem(FileNames.sealed(seal));
          if (stems.contains(stem) || stem.equals(folder.toString())) {
            found.put(stem, FileNames.sealed(seal));
          }
        }
      }
    }
    return found;
  }

  void checkLeavesNoCoverageBehind(SpooledExposure spooled, Path file) {
    Path path = FileNames.absolute(file);
    for (;
        spooled.coverage.isEmpty() && path.getParent() != null;
        path = FileNames.folderOf(path)) {
      Path coverage = sealedCoverage.get(FileNames.stem(path));
      if (coverage != null
          && FileNames.isTable(coverage)
          && tables.stream().map(FileNames::absolute).noneMatch(coverage::equals)) {
        throw new BadInput(
            "%s has the coverage %s; give that too, since it cannot be added later"
                .formatted(spooled.stamp, coverage));
      }
    }
  }

  /** Its own, its folder's, and that of the loose chips that it is one of. */
  private static List<Path> sealsBeside(Path path) {
    Stream<Path> loose =
        FileNames.namesAChip(path) ? Stream.of(FileNames.stemPath(path)) : Stream.empty();
    return Stream.concat(Stream.of(path, path.getParent()), loose)
        .filter(each -> each != null && each.getParent() != null)
        .map(FileNames::sealOf)
        .toList();
  }

  /** Those of all the folders that these lie in, the deepest first. */
  private static List<Path> sealsAbove(Set<Path> files) {
    return files.stream()
        .map(FileNames::folderOf)
        .flatMap(
            folder -> Stream.iterate(folder, it -> it.getParent() != null, FileNames::folderOf))
        .distinct()
        .sorted(Comparator.comparingInt(Path::getNameCount).reversed())
        .map(FileNames::sealOf)
        .filter(Files::isRegularFile)
        .toList();
  }

  /** A seal further up speaks only for the given files that no nearer seal lists. */
  private void takeFromAbove(Path file, Set<Path> given) throws IOException {
    Path sealed = FileNames.sealed(file);
    if (given.stream().allMatch(it -> hashes.containsKey(it) || !it.startsWith(sealed))) {
      return;
    }
    Optional<Seal> seal = uncut(Seal.parse(file), file);
    if (seal.isPresent()) {
      Map<Path, String> own = new HashMap<>(seal.get().hashes());
      own.keySet().removeIf(each -> !given.contains(each) || hashes.containsKey(each));
      hashes.putAll(own);
      above.add(SealAbove.of(seal.get(), own.keySet()));
    }
  }

  private static Optional<Seal> uncut(Optional<Seal> seal, Path file) throws IOException {
    BadInput.require(
        seal.isPresent() || !Seal.isCut(file),
        file + " is a seal that lacks its last line, 'end'; copy it again, or delete it");
    return seal;
  }

  static String notThere(Path listed, Path seal) {
    return "%s, which is in %s, is not there".formatted(listed, seal);
  }

  private void take(Path file, Set<Path> given) throws IOException {
    Optional<Seal> seal = uncut(Seal.read(file), file);
    if (seal.isEmpty()) {
      return;
    }
    Map<Path, String> listed = seal.get().hashes();
    Path sealed = FileNames.sealed(file);
    for (Path each : listed.keySet()) {
      if (!Files.isRegularFile(each)) {
        throw new BadInput(notThere(each, file));
      }
    }
    List<Path> inside = Files.exists(sealed) ? Listing.below(sealed).named() : List.of();
    for (Path each : inside) {
      BadInput.require(
          !given.contains(each)
              || listed.containsKey(each)
              || (FileNames.isCoverage(each) && Seal.read(FileNames.sealOf(each)).isPresent()),
          "%s is not in %s; delete it, or seal them anew".formatted(each, file));
    }
    listed.forEach(
        (each, hash) -> {
          BadInput.require(
              given.contains(each) || !FileNames.isTable(each),
              "%s lists %s; give that too, since it cannot be added later".formatted(file, each));
          BadInput.require(
              hashes.computeIfAbsent(each, _ -> hash).equals(hash),
              "%s and another seal give %s different hashes".formatted(file, each));
        });
    seal.get().addTo(seals);
  }

  /** The files at any depth of a path, unless it or a table there has an unfinished name. */
  static List<Path> finished(Path path) throws IOException {
    Listing listing = Listing.below(path);
    if (!listing.temporary().isEmpty()) {
      throw new BadInput(unfinished(listing.temporary().getFirst()));
    }
    BadInput.require(!Listing.isTemporary(FileNames.absolute(path)), unfinished(path));
    return listing.named();
  }

  static void checkIsFinished(Path file) throws IOException {
    BadInput.require(Files.isRegularFile(file), file + " is not a plain file");
    Optional<String> sign = Writers.signOfWork(file);
    BadInput.require(sign.isEmpty(), sign.orElse(""));
  }

  Parcel parcel() {
    return new Parcel(
        Stream.concat(tables.stream(), missingChips.stream()).toList(), hashes, List.of());
  }

  Provenance provenance() {
    Set<Path> roots =
        paths.stream()
            .map(it -> Listing.isFolder(it) ? FileNames.absolute(it) : FileNames.folderOf(it))
            .collect(Collectors.toSet());
    return new Provenance(
        Provenance.Kind.GIVEN, parcel().files(), seals, roots, new WidestTables());
  }

  static String unfinished(Path temporary) {
    return "%s has the name of an unfinished file; if it was abandoned, delete it, or add %s to its name"
        .formatted(temporary, FileNames.SKIP);
  }

  /** Returns once the last write is a second old, and throws if there was one since the listing. */
  void awaitStillness() throws IOException, InterruptedException {
    long lastMillis = 0;
    for (Path file : tables) {
      if (!hashes.containsKey(FileNames.absolute(file))) {
        lastMillis = Math.max(lastMillis, Files.getLastModifiedTime(file).toMillis());
      }
    }
    Thread.sleep(
        Math.clamp(lastMillis + QUIET_MILLIS - System.currentTimeMillis(), 0, QUIET_MILLIS));
    BadInput.require(
        equals(of(paths, _ -> {})),
        "the files changed while they were read, so they are still being written; nothing was"
            + " sent");
  }
}
