package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.telescope.FileHashes.Version;
import skytile.world.BadInput;

/**
 * The files that one run of ingest is given. A file that a manifest lists brings all that the
 * manifest lists. Any other counts as finished, unless it shows a writer at work.
 *
 * @param skips the files that give up an id, or are only set aside
 * @param versions of the files that no manifest lists
 */
record Inputs(
    List<Path> paths, Parcel parcel, List<Path> skips, Map<Path, Optional<Version>> versions) {
  /** Time for a writer to show that it goes on. */
  private static final long QUIET_MILLIS = 1000;

  static Inputs of(List<Path> paths, Consumer<String> notes) throws IOException {
    Map<Path, Path> files = new LinkedHashMap<>();
    Set<Path> found = new LinkedHashSet<>();
    List<Path> skips = new ArrayList<>();
    for (Path path : paths) {
      for (Path file : finished(path)) {
        if (FileNames.isSkipped(file)) {
          skips.add(file);
        } else if (FileNames.isManifest(file)) {
          found.add(FileNames.absolute(file));
        } else {
          files.putIfAbsent(FileNames.absolute(file), file);
        }
      }
    }
    List<ExposureManifest> manifests = manifestsFor(files.keySet(), found, paths);
    manifests.forEach(manifest -> manifest.hashes().keySet().forEach(files::remove));
    Set<Path> named = Set.copyOf(paths);
    Map<Path, Optional<Version>> loose = new LinkedHashMap<>();
    for (Path file : files.values()) {
      if (named.contains(file) || FileNames.standsForAChip(file) || !Files.isRegularFile(file)) {
        Writers.checkHaveFinished(file);
        loose.put(file, Version.of(file));
      } else {
        notes.accept("ignoring " + file + ", which is not named as a table");
      }
    }
    BadInput.require(
        !manifests.isEmpty() || !loose.keySet().stream().allMatch(FileNames::isMissingChip),
        "there are no table files in " + paths);
    return new Inputs(paths, Parcel.of(List.copyOf(loose.keySet()), manifests), skips, loose);
  }

  /** Those that were given, and those in the folders above that list a given file. */
  private static List<ExposureManifest> manifestsFor(
      Set<Path> files, Set<Path> given, List<Path> paths) throws IOException {
    List<ExposureManifest> manifests = new ArrayList<>();
    List<ExposureManifest> others = new ArrayList<>();
    List<ManifestText> unsound = new ArrayList<>();
    for (Path file : Stream.concat(given.stream(), above(paths).stream()).distinct().toList()) {
      ManifestText text = ManifestText.of(file);
      boolean isGiven = given.contains(file);
      Optional<ExposureManifest> manifest = text.manifestIfSound();
      if (manifest.isPresent()) {
        boolean matters = isGiven || !Collections.disjoint(files, text.hashes.keySet());
        (matters ? manifests : others).add(manifest.get());
      } else if (text.namesAnExposure() && (isGiven || isNamedForOneOf(file, paths))) {
        manifests.add(text.manifest());
      } else {
        unsound.add(text);
      }
    }
    // The coverage may have a manifest of its own beside the exposure's.
    Set<Object> places =
        manifests.stream()
            .map(Inputs::placeOf)
            .flatMap(Optional::stream)
            .collect(Collectors.toSet());
    others.stream()
        .filter(it -> placeOf(it).filter(places::contains).isPresent())
        .forEach(manifests::add);
    Set<Path> unlisted = new HashSet<>(files);
    manifests.forEach(manifest -> manifest.hashes().keySet().forEach(unlisted::remove));
    for (ManifestText text : unsound) {
      if (paths.stream().map(FileNames::absolute).anyMatch(text.file::equals)
          || text.hashes.keySet().stream().anyMatch(unlisted::contains)) {
        manifests.add(text.manifest());
      }
    }
    return manifests;
  }

  private static boolean isNamedForOneOf(Path manifest, List<Path> paths) {
    return paths.stream()
        .map(FileNames::absolute)
        .map(FileNames::manifestOf)
        .anyMatch(manifest::equals);
  }

  private static Optional<Object> placeOf(ExposureManifest manifest) {
    return manifest.chips().isEmpty()
        ? Optional.of(List.of(FileNames.folderOf(manifest.file()), manifest.id()))
        : Optional.empty();
  }

  /** A manifest lists only files below its own folder, and may have any name. */
  private static List<Path> above(List<Path> paths) throws IOException {
    Set<Path> folders = new LinkedHashSet<>();
    for (Path path : paths) {
      for (Path at = FileNames.absolute(path).getParent(); at != null; at = at.getParent()) {
        folders.add(at);
      }
    }
    List<Path> manifests = new ArrayList<>();
    for (Path folder : folders) {
      for (Path file : Files.isReadable(folder) ? Listing.children(folder) : List.<Path>of()) {
        if (FileNames.isManifest(file) && Files.isReadable(file)) {
          manifests.add(file);
        }
      }
    }
    return manifests;
  }

  /** The files at any depth of a path, unless it or a table there has an unfinished name. */
  static List<Path> finished(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new NoSuchFileException(path.toString());
    }
    Listing listing = Listing.below(path);
    if (!listing.temporary().isEmpty()) {
      throw new BadInput(unfinished(listing.temporary().getFirst()));
    }
    BadInput.require(!Listing.isTemporary(FileNames.absolute(path)), unfinished(path));
    return listing.named();
  }

  static String unfinished(Path temporary) {
    return "%s has the name of an unfinished file; if it was abandoned, delete it, or add %s to its name"
        .formatted(temporary, FileNames.SKIP);
  }

  /** To set aside one part of an exposure, such as {@code e5/6.csv.skip}, gives up no other. */
  Set<Long> givenUp(Set<Path> foldersOfParts) {
    return skips.stream()
        .filter(
            it ->
                FileNames.nameOf(it).matches("[0-9]+\\.skip")
                    || !foldersOfParts.contains(FileNames.folderOf(it)))
        .flatMap(it -> FileNames.skippedId(it).stream())
        .collect(Collectors.toSet());
  }

  /** Returns once the last write is a second old, and throws if there was one since the listing. */
  void awaitStillness() throws IOException, InterruptedException {
    if (versions.isEmpty()) {
      return;
    }
    long lastMillis =
        versions.values().stream()
            .flatMap(Optional::stream)
            .mapToLong(version -> version.modified().toMillis())
            .max()
            .orElse(0);
    Thread.sleep(
        Math.clamp(lastMillis + QUIET_MILLIS - System.currentTimeMillis(), 0, QUIET_MILLIS));
    BadInput.require(
        equals(of(paths, _ -> {})),
        "the files changed while they were read, so they are still being written; nothing was"
            + " sent");
  }
}
