package skytile.telescope;

import static skytile.telescope.FileNames.MISSING;
import static skytile.telescope.FileNames.nameOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skytile.exposure.Chips;
import skytile.world.BadInput;

/**
 * Judges, from one look at an arrival, whether its files are finished, and which chips are past
 * their deadline. Only its writer knows, and says so by a {@link Seal} or by keeping one of the
 * {@link Promises}. The hashes are checked later, on the very bytes that are parsed, and then
 * {@link Wholeness} judges whether those files are all of the exposure.
 */
final class Readiness {
  /** A seal is empty for a moment as it is written, and a copy gets its time last. */
  private static final Duration MARKER_AGE = Duration.ofMillis(100);

  /** Time for a seal or a coverage to follow a file that was renamed in. */
  private static final Duration RENAME_AGE = Duration.ofSeconds(1);

  /** Where nothing else says that the last chip has come. */
  private static final String DEFAULT_CHIPS = "0-199";

  /**
   * What may be read.
   *
   * @param chips those that it is held to, if any are stated
   * @param seals as in {@link Provenance}
   */
  record Finished(
      Parcel parcel, Optional<Seal> seal, Optional<BitSet> chips, Map<Path, Seal> seals) {}

  private final Arrival arrival;
  private final Promises promises;
  private final Stillness stillness;
  private final Duration still;
  private final Listing inside;
  private final List<Path> files;

  /** A marker that came after the listing may speak of files that came after it too. */
  private final Set<Path> listedSeals;

  private final Map<Path, String> hashes = new HashMap<>();
  private final Map<Path, Seal> seals = new HashMap<>();

  /** The files that cannot go, or have yet to come, each with the reason. */
  private final Map<Path, String> doubts = new LinkedHashMap<>();

  private Readiness(Arrival arrival, Promises promises, Stillness stillness) throws IOException {
    this.arrival = arrival;
    this.promises = promises;
    this.stillness = stillness;
    still = stillness.of(arrival);
    inside = arrival.listing();
    files = inside.named().stream().filter(FileNames::standsForAChip).toList();
    listedSeals =
        arrival.allSeals(inside).stream().map(FileNames::absolute).collect(Collectors.toSet());
  }

  /**
   * Throws unless the arrival's files are finished.
   *
   * @param chips those that the operator has stated; an empty set is {@code any}
   * @param givenUp the chips that it was decided to go without
   */
  static Finished of(
      Arrival arrival,
      Promises promises,
      Optional<BitSet> chips,
      List<Integer> givenUp,
      Stillness stillness)
      throws Hold, IOException {
    try {
      Readiness look = new Readiness(arrival, promises, stillness);
      Optional<Seal> own = arrival.ownSeal();
      return own.isPresent()
          ? look.bySeal(own.get(), chips, givenUp)
          : look.byParts(
              arrival.isChips() ? chips.or(() -> Optional.of(Chips.parse(DEFAULT_CHIPS))) : chips,
              givenUp);
    } catch (BadInput e) {
      throw Hold.faultIn(arrival, e);
    }
  }

  private Finished bySeal(Seal seal, Optional<BitSet> chips, List<Integer> givenUp)
      throws Hold, IOException {
    take(seal);
    for (Path file : tables()) {
      boolean isListed = hashes.containsKey(FileNames.absolute(file));
      if (!isListed && FileNames.isCoverage(file) && arrival.paths().contains(file)) {
        vouchFor(file, false);
      } else if (!isListed && !(FileNames.isCoverage(file) && takeSeal(FileNames.sealOf(file)))) {
        doubts.put(
            file, "%s is not in %s; delete it, or seal them anew".formatted(file, seal.file()));
      }
    }
    for (Path other : arrival.allSeals(inside)) {
      if (FileNames.isCoverage(FileNames.sealed(other))) {
        awaitCoverageOf(other);
      }
    }
    doubtUnfinished(_ -> true);
    // A note that a file is missing cannot overrule the seal that lists it.
    Set<String> listed = places(hashes.keySet().stream().filter(FileNames::isTable).toList());
    Parcel parcel =
        new Parcel(files, hashes, List.of())
            .except(
                file ->
                    FileNames.isMissingChip(file)
                        && !hashes.containsKey(FileNames.absolute(file))
                        && listed.contains(placeOf(file)));
    // The deadline is only for the chips that no seal lists.
    Set<Path> expected = new HashSet<>(hashes.keySet());
    parcel.files().stream()
        .filter(FileNames::isMissingChip)
        .map(FileNames::absolute)
        .forEach(expected::add);
    tables().stream()
        .map(FileNames::absolute)
        .filter(file -> listedSeals.contains(FileNames.sealOf(file)))
        .forEach(expected::add);
    List<Integer> late = late(chips, expected, givenUp);
    waitForDoubts(late);
    return new Finished(parcel.without(late), Optional.of(seal), chips, seals);
  }

  private void awaitCoverageOf(Path seal) throws IOException {
    Path coverage = FileNames.sealed(seal);
    if (!Files.exists(coverage) && !Seal.isBlank(seal)) {
      doubts.put(coverage, coverage + " has not come, though its seal has");
    }
  }

  private Finished byParts(Optional<BitSet> chips, List<Integer> givenUp) throws Hold, IOException {
    Path first = arrival.paths().getFirst();
    boolean isFolder = Listing.isFolder(first);
    boolean isMarked = isFolder && isMarked(first);
    for (Path seal : arrival.allSeals(inside)) {
      takeSeal(seal);
    }
    for (Path file : tables()) {
      vouchFor(file, isMarked && file.startsWith(first));
    }
    boolean isSealed = tables().stream().map(FileNames::absolute).allMatch(hashes::containsKey);
    doubtUnfinished(later -> !isSealed || FileNames.isCoverage(later) || CutFiles.isCounted(later));
    Set<String> marked = places(files.stream().filter(FileNames::isMissingChip).toList());
    doubtMismatches(file -> marked.contains(placeOf(file)));
    Set<Path> setAside =
        doubts.keySet().stream()
            .filter(file -> marked.contains(placeOf(file)))
            .map(FileNames::absolute)
            .collect(Collectors.toSet());
    doubts.keySet().removeIf(file -> setAside.contains(FileNames.absolute(file)));
    Parcel parcel =
        new Parcel(files, hashes, List.of())
            .except(file -> setAside.contains(FileNames.absolute(file)));

    if (isPastTheDeadline() && lateBy(chips, parcel.files(), givenUp).isPresent()) {
      doubtMismatches(_ -> true);
    }
    Set<Path> doubted =
        doubts.keySet().stream().map(FileNames::absolute).collect(Collectors.toSet());
    List<Path> sound =
        parcel.files().stream().filter(it -> !doubted.contains(FileNames.absolute(it))).toList();
    List<Integer> late = late(chips, sound, givenUp);
    parcel = parcel.without(late);
    BitSet listed = chips.filter(_ -> arrival.isChips()).orElseGet(BitSet::new);
    // With fewer files than chips, it is not worth reading.
    if (ofChips(parcel.files()).size() + late.size() < listed.cardinality()) {
      BitSet absent = unnamed(listed, parcel.files(), late);
      throw Hold.waiting(
          arrival,
          Wholeness.describe(absent, "--chips")
              + ". If it is not divided by chip, its writer may run: skytile seal "
              + arrival.sealName());
    }
    waitForDoubts(late);
    boolean isPromisedWhole = isMarked || hasSettled() || (isFolder && promises.renames());
    if (arrival.isChips() && listed.isEmpty() && !isPromisedWhole) {
      throw Hold.waiting(
          arrival,
          "nothing shows that all its chips have come. If it is whole as it is, its writer may run:"
              + " skytile seal "
              + arrival.sealName());
    }
    return new Finished(parcel, Optional.empty(), chips, seals);
  }

  /**
   * Those that were given up, and those with no sound file if they are few and past the deadline.
   */
  private List<Integer> late(
      Optional<BitSet> chips, Collection<Path> sound, List<Integer> givenUp) {
    BitSet late =
        lateBy(chips, sound, givenUp).filter(_ -> isPastTheDeadline()).orElseGet(BitSet::new);
    givenUp.forEach(late::set);
    return late.stream().boxed().toList();
  }

  /** The chips that none of these files is named for, unless they are too many to go without. */
  private Optional<BitSet> lateBy(
      Optional<BitSet> chips, Collection<Path> some, List<Integer> givenUp) {
    BitSet listed = chips.filter(_ -> arrival.isChips()).orElseGet(BitSet::new);
    BitSet late = unnamed(listed, some, givenUp);
    BitSet named = new BitSet();
    ofChips(some).forEach(file -> FileNames.chip(file).ifPresent(named::set));
    if (named.cardinality() == listed.cardinality()
        && named.cardinality() == ofChips(some).size()
        && named.nextSetBit(0) == listed.nextSetBit(0) + 1) {
      late.clear(); // The names may count from 1, which only the rows can tell.
    }
    int most = Math.min(Math.max(1, listed.cardinality() / 10), listed.cardinality() - 1);
    return Optional.of(late).filter(_ -> late.cardinality() <= most);
  }

  private static BitSet unnamed(BitSet listed, Collection<Path> some, List<Integer> givenUp) {
    BitSet unnamed = (BitSet) listed.clone();
    ofChips(some).forEach(file -> FileNames.chip(file).ifPresent(unnamed::clear));
    givenUp.forEach(unnamed::clear);
    return unnamed;
  }

  private static List<Path> ofChips(Collection<Path> some) {
    return some.stream()
        .filter(it -> FileNames.standsForAChip(it) && !FileNames.isCoverage(it))
        .toList();
  }

  private boolean isPastTheDeadline() {
    return promises.chipDeadline().filter(this::isStillFor).isPresent();
  }

  /** A writer that began again, and died, has left a seal that is no longer of its file. */
  private void doubtMismatches(Predicate<Path> which) throws IOException {
    for (Path file : tables().stream().filter(which).toList()) {
      String hash = hashes.get(FileNames.absolute(file));
      if (hash != null && Files.isRegularFile(file) && !hash.equals(Seal.hashOf(file))) {
        doubts.put(file, String.valueOf(new Seal.Mismatch(file).getMessage()));
      }
    }
  }

  /** A further copy of a seal, or of a sealed file, can add nothing. */
  private void doubtUnfinished(Predicate<Path> byFinalPath) {
    for (Path file : inside.temporary()) {
      Path later = Listing.finalPath(file);
      // A file in a hidden folder is not read, though a seal may list it there.
      boolean isACopy = Listing.isTemporary(file) && hashes.containsKey(later);
      if (!FileNames.isSeal(later) && !isACopy && byFinalPath.test(later)) {
        doubts.put(file, Inputs.unfinished(file));
      }
    }
  }

  private void waitForDoubts(List<Integer> leftOut) throws Hold {
    for (Map.Entry<Path, String> doubt : doubts.entrySet()) {
      if (chipOf(doubt.getKey()).stream().noneMatch(leftOut::contains)) {
        throw Hold.waiting(arrival, doubt.getValue());
      }
    }
  }

  /** Returns whether it is a seal. A faulty one puts only its own file in doubt. */
  private boolean takeSeal(Path file) throws IOException {
    try {
      Optional<Seal> seal = Seal.read(file);
      seal.ifPresent(this::take);
      return seal.isPresent();
    } catch (BadInput e) {
      doubts.put(FileNames.sealed(file), String.valueOf(e.getMessage()));
      return true;
    }
  }

  private void take(Seal seal) {
    seal.addTo(seals);
    Path folder = FileNames.absolute(FileNames.sealed(seal.file()));
    List<Path> own = arrival.paths().stream().map(FileNames::absolute).toList();
    seal.hashes()
        .forEach(
            (file, hash) -> {
              hashes.put(file, hash);
              if (!Files.isRegularFile(file)) {
                doubts.put(file, "%s, which is in %s, has not come".formatted(file, seal.file()));
              } else if (FileNames.isTable(file) && own.stream().noneMatch(file::startsWith)) {
                BadInput.require(
                    file.startsWith(folder) || FileNames.stem(file).equals(FileNames.stem(folder)),
                    "%s lists %s, which is no part of this entry".formatted(seal.file(), file));
                // It would not be read. If it has only just come, the next listing has it.
                doubts.put(
                    file,
                    "%s, which is in %s, is not named like the others; put them all into a subfolder"
                        .formatted(file, seal.file()));
              }
            });
  }

  /** Notes a doubt unless the table has a seal, or a promise covers it. */
  private void vouchFor(Path file, boolean isInMarkedFolder) throws IOException {
    Path seal = FileNames.sealOf(file);
    if (hashes.containsKey(FileNames.absolute(file)) || takeSeal(seal)) {
      return;
    }
    Optional<String> doubt;
    if (promises.markers()) {
      boolean hasText = Files.exists(seal) && !Seal.isBlank(seal);
      boolean isMarked = !hasText && (isInMarkedFolder || isMarked(file));
      doubt = isMarked ? Writers.signOfWork(file) : Optional.of(lacksSeal(file));
    } else if (hasSettled() || (promises.renames() && isStillFor(RENAME_AGE))) {
      doubt = Writers.signOfWork(file);
      if (doubt.isEmpty() && Writers.endsWithinALine(file) && !Seal.isBlank(seal)) {
        doubt = Optional.of(file + " is empty or ends within a line; if it is whole, seal it");
      } else if (doubt.isEmpty() && !hasSettled() && breaksThePromiseOfRenames(file)) {
        doubt =
            Optional.of(
                file + " was written in place, despite --trust-renames; if it is whole, seal it");
      }
    } else if (promises.renames() || promises.settle().isPresent()) {
      doubt = Optional.of("it goes once it has stopped changing");
    } else {
      doubt = Optional.of(lacksSeal(file));
    }
    doubt.ifPresent(reason -> doubts.put(file, reason));
  }

  private boolean breaksThePromiseOfRenames(Path file) throws IOException {
    return stillness.wasWrittenInPlace(arrival, file)
        && !Seal.isBlank(FileNames.sealOf(file))
        && !Seal.isBlank(FileNames.sealOf(arrival.paths().getFirst()));
  }

  /** rsync -a brings a marker before the files, and may leave those stale or out. */
  private boolean isMarked(Path path) throws IOException {
    Path marker = FileNames.sealOf(path);
    return promises.markers()
        && listedSeals.contains(FileNames.absolute(marker))
        && isStillFor(MARKER_AGE)
        && Seal.isBlank(marker)
        && !FileTimes.of(marker).mayBeCopy();
  }

  private String lacksSeal(Path file) throws IOException {
    List<Path> candidates = new ArrayList<>(List.of(file));
    arrival.paths().stream().filter(file::startsWith).forEach(candidates::add);
    for (Path seal : candidates.stream().map(FileNames::sealOf).filter(Files::exists).toList()) {
      if (!Seal.isBlank(seal)) {
        return seal + " is no seal, since its last line is not 'end'";
      } else if (!promises.markers()) {
        return seal + " is empty, so it is no seal. To take such markers, run with --markers";
      } else if (FileTimes.of(seal).mayBeCopy()) {
        return "its marker was copied with its time, so the files may be short or stale. If they"
            + " are whole, run: touch "
            + seal;
      }
    }
    if (promises.markers()) {
      return "there is no marker " + FileNames.sealOf(candidates.getLast());
    }
    return ("%s has no seal. Once it is finished, its writer must run: skytile seal %s%nOr say what"
            + " the writer promises, with --markers, --trust-renames or --settle.")
        .formatted(
            nameOf(file),
            arrival.isChips() && !FileNames.isCoverage(file)
                ? arrival.sealName()
                : candidates.getLast());
  }

  private boolean hasSettled() {
    return !promises.markers() && promises.settle().filter(this::isStillFor).isPresent();
  }

  private boolean isStillFor(Duration duration) {
    return still.compareTo(duration) >= 0;
  }

  private List<Path> tables() {
    return files.stream().filter(FileNames::isTable).toList();
  }

  private static OptionalInt chipOf(Path file) {
    return FileNames.chip(Listing.finalPath(file));
  }

  /** The chip that a file or its {@code .missing} is for, or the coverage, or else its name. */
  private static String placeOf(Path file) {
    Path named = Listing.finalPath(file);
    OptionalInt chip = FileNames.chip(named);
    if (FileNames.isCoverage(named)) {
      return "coverage";
    }
    String place =
        chip.isPresent() ? "chip " + chip.getAsInt() : nameOf(named).replace(MISSING, "");
    return FileNames.folderOf(named) + "/" + place;
  }

  private static Set<String> places(List<Path> files) {
    return files.stream().map(Readiness::placeOf).collect(Collectors.toSet());
  }
}
