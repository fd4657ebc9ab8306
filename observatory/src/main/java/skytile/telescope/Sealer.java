package skytile.telescope;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Predicate;
import skytile.exposure.Band;
import skytile.exposure.Ids;
import skytile.table.ExposureStamp;
import skytile.table.Mapping;
import skytile.table.TimeScale;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Writes {@link ExposureManifest}s, for the writer of the files. Each of its values is what the
 * writer states, if anything.
 *
 * @param whole that a file which seems to be one chip's is all of its exposure
 * @param counter the file that numbers exposures, in place of the one beside their manifests
 */
public record Sealer(
    Mapping mapping,
    Optional<Long> id,
    Optional<Long> previous,
    Optional<Double> mjd,
    Optional<Band> band,
    List<Integer> chips,
    List<Integer> missing,
    boolean whole,
    Optional<Path> counter) {
  public static final Sealer DEFAULT =
      new Sealer(
          Mapping.NONE,
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          List.of(),
          List.of(),
          false,
          Optional.empty());

  /** A manifest that was written. */
  public record Written(Path file, long id) {}

  private record Entry(Path path, Map<Path, String> hashes, Optional<FirstRow> firstRow) {}

  /**
   * Seals each file, folder, or set of loose chip files that a name such as {@code e7} stands for,
   * with any coverage that is named for it. They are numbered in the order of their times.
   */
  public List<Written> seal(List<Path> names) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Path name : FileNames.inOrder(names)) {
      entries.add(entryOf(FileNames.absolute(name)));
    }
    BadInput.require(
        entries.size() == 1
            || (chips.isEmpty()
                && (entries.stream().allMatch(it -> chipOf(it).isPresent())
                    || (id.isEmpty() && previous.isEmpty() && mjd.isEmpty()))),
        "--exposure, --previous, --mjd and --chip are for one name at a time");
    if (entries.stream().allMatch(entry -> entry.firstRow.isPresent())) {
      entries.sort(Comparator.comparingDouble(it -> it.firstRow.orElseThrow().stamp().mjd()));
    }
    List<Written> written = new ArrayList<>();
    for (Entry entry : entries) {
      written.add(write(manifestOf(entry)));
    }
    return written;
  }

  private Entry entryOf(Path path) throws IOException {
    BadInput.require(
        path.getParent() != null && !FileNames.isManifest(path), path + " cannot have a manifest");
    Map<Path, String> hashes = new LinkedHashMap<>();
    for (Path each : pathsOf(path)) {
      for (Path file : Inputs.finished(each)) {
        if (!FileNames.isManifest(file) && !FileNames.isSkipped(file)) {
          Writers.checkHaveFinished(file);
          hashes.put(file, FileHashes.of(file));
        }
      }
    }
    BadInput.require(!hashes.isEmpty(), path + " holds no table");
    return new Entry(path, hashes, FirstRow.of(List.copyOf(hashes.keySet()), mapping));
  }

  private List<Path> pathsOf(Path entry) throws IOException {
    List<Path> paths = new ArrayList<>();
    boolean exists = Files.exists(entry);
    if (exists) {
      paths.add(entry);
    }
    String stem = FileNames.stem(entry);
    // A chip's writer cannot speak for the coverage, which is another's work.
    if (!stem.equals(FileNames.folderOf(entry).toString())
        && !FileNames.namesAChip(entry)
        && chips.isEmpty()) {
      Predicate<Path> belongs =
          other ->
              !other.equals(entry)
                  && (FileNames.isCoverage(other) ? !FileNames.isCoverage(entry) : !exists)
                  && FileNames.standsForAChip(other)
                  && FileNames.stem(other).equals(stem);
      Path folder = FileNames.folderOf(entry);
      Listing siblings = Listing.of(folder);
      for (Path other : siblings.temporary()) {
        BadInput.require(
            !belongs.test(folder.resolve(Listing.finalName(other))), Inputs.unfinished(other));
      }
      siblings.named().stream().filter(belongs).forEach(paths::add);
    }
    if (!exists && paths.stream().noneMatch(FileNames::namesAChip)) {
      throw new NoSuchFileException(entry.toString());
    }
    return FileNames.inOrder(paths);
  }

  /** The one chip that its name or its only table's keyword gives. */
  private OptionalInt chipOf(Entry entry) {
    if (whole) {
      return OptionalInt.empty();
    }
    return FileNames.namesAChip(entry.path)
        ? FileNames.chip(entry.path)
        : entry
            .firstRow
            .filter(_ -> Files.isRegularFile(entry.path))
            .map(FirstRow::onlyChip)
            .orElse(OptionalInt.empty());
  }

  private ExposureManifest manifestOf(Entry entry) throws IOException {
    Path file = FileNames.manifestOf(entry.path);
    List<Integer> own = chips.isEmpty() ? chipOf(entry).stream().boxed().toList() : chips;
    Optional<ExposureStamp> stamp = entry.firstRow.map(FirstRow::stamp);
    Optional<Long> stated =
        stamp.isPresent()
            ? stamp.map(ExposureStamp::id)
            : FirstRow.idOf(List.copyOf(entry.hashes.keySet()), mapping);
    Optional<Long> known =
        id.or(() -> stated.filter(it -> it != ExposureStamp.NO_ID && it <= Ids.MAX_EXPOSURE));
    boolean isAPart = !own.isEmpty() || FileNames.isCoverage(entry.path);
    BadInput.require(
        !isAPart || known.isPresent() || (counter.isPresent() && stamp.isPresent()),
        entry.path + " is only a part, and does not say of which exposure; give --exposure N");
    if (!isAPart && !whole && FileNames.isOnlyANumber(entry.path)) {
      OptionalInt number = FileNames.chip(entry.path);
      BadInput.require(
          number.isEmpty() || known.equals(Optional.of((long) number.getAsInt())),
          "%s may be one chip's file; add --chip %s if it is, or --whole if it is all of its exposure"
              .formatted(entry.path, number.orElse(0)));
    }
    ExposureNumbers.Place number;
    if (known.isPresent() && (isAPart || id.isEmpty())) {
      number = new ExposureNumbers.Place(known.get(), previous.orElse(known.get() - 1));
    } else {
      Optional<ExposureStamp> when =
          mjd.isPresent() && band.isPresent()
              ? Optional.of(new ExposureStamp(0, mjd.get(), band.get()))
              : stamp;
      stamp.ifPresent(
          it ->
              BadInput.require(
                  it.id() == 0 || it.id() > Ids.MAX_EXPOSURE || known.equals(Optional.of(it.id())),
                  "%s holds exposure %s, and not %s"
                      .formatted(entry.path, it.id(), id.orElse(0L))));
      Path numbers = counter.orElse(file.resolveSibling(".skytile-numbers"));
      number = new ExposureNumbers(numbers).of(file, entry.hashes, when, id, previous);
    }
    ExposureManifest manifest =
        new ExposureManifest(
            file, number.id(), number.previous(), mjd, band, own, missing, entry.hashes);
    var _ = stamp.map(it -> manifest.stampOf(it, TimeScale.TAI));
    return manifest;
  }

  private static Written write(ExposureManifest manifest) throws IOException {
    Path next = manifest.file().resolveSibling(".skytile-seal-" + UUID.randomUUID());
    try {
      Files.write(next, ManifestText.write(manifest));
      FolderDisk.sync(next);
      return new Written(Files.move(next, manifest.file(), ATOMIC_MOVE), manifest.id());
    } finally {
      Files.deleteIfExists(next);
    }
  }
}
