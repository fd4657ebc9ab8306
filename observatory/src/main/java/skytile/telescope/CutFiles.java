package skytile.telescope;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.export.ParquetExport;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;

/**
 * The signs that a writer cuts rows into files by something other than the chip, such as size. A
 * first piece may then have rows on every chip, so only a seal of them all shows that the last has
 * come.
 */
final class CutFiles {
  private static final Pattern COUNTED =
      Pattern.compile(
          "(?i)(?<![a-z])(part|chunk|piece|split|shard|slice|frag|fragment)[-_.=]?[0-9]+"
              + "|(?<![0-9])[0-9]+[-_]?of[-_]?0*+(?!1(?![0-9]))[0-9]+");

  /** What follows the exposure's number in its first piece, as in {@code dia_7.000}. */
  private static final Pattern FIRST =
      Pattern.compile(
          "(?<before>.*[^0-9]|)(?<number>[0-9]{1,18})[-_.]"
              + "(aa?|(?i:batch|block|file|page|seg|segment|vol)[-_]?0*[01]|(?<bare>0*[01]))");

  /** The endings that are no chip, version or frame. A longer number with zeros may be a time. */
  private static final Pattern PLAINLY_FIRST =
      Pattern.compile("(?<stem>.*[0-9])([-_.]aa?|(?<![0-9]{5})\\.00+)");

  /** With no number before it, {@code v7} may be a visit. */
  private static final Pattern VERSION =
      Pattern.compile("(?i).*[0-9].*(?<![a-z])(v|ver|version)[-_]?[0-9]{1,2}\\.0+");

  /** After a time, which names the exposure, this is how long it took. */
  private static final Pattern SECONDS = Pattern.compile("(?<before>.*[^0-9])[1-9][0-9]*\\.00");

  /** As a run's folder is named. With 00 for the hour, it is more likely a padded counter. */
  private static final Pattern DATE_AND_TIME =
      Pattern.compile("[0-9]{8}[-_.](0[1-9]|1[0-9]|2[0-3])([0-5][0-9]){2}");

  private static final Pattern OF_NO_EXPOSURE =
      Pattern.compile(
          "(?i)(.*[^a-z])?(n|night|f|field|run|tile|cam|camera|tel|m|ngc|ic|target)[-_]?");

  /** The same after a chip's number, where {@code _01} is more likely a version. */
  private static final Pattern FIRST_OF_A_CHIP =
      Pattern.compile("(?:.*[^0-9])?([0-9]{1,4})(?:\\.0+|[-_.]aa?)");

  /** Arrow, Dask and Spark give this name to a partition's only file, too. */
  private static final Pattern OF_A_PARTITION = Pattern.compile("part[-.]0+(?![0-9]).*");

  private final Staged staged;
  private final Provenance provenance;
  private final WholeCamera camera;
  private final Map<Path, Boolean> isArchive = new HashMap<>();

  CutFiles(Staged staged, Provenance provenance, WholeCamera camera) {
    this.staged = staged;
    this.provenance = provenance;
    this.camera = camera;
  }

  static boolean isCounted(Path file) {
    return counterOf(file).isPresent();
  }

  private static Optional<String> counterOf(Path file) {
    return COUNTED.matcher(FileNames.nameOf(file)).results().map(MatchResult::group).findFirst();
  }

  /** Throws if the rows show a chip in files that are sealed apart. */
  void checkEachChipHasOneSeal(SpooledExposure spooled) {
    staged
        .dividedChips(spooled)
        .forEach(
            (chip, files) -> {
              if (sealOf(files.getFirst()).isPresent() && provenance.sealOfAll(files).isEmpty()) {
                throw new BadInput(
                    "%s: chip %s is in both %s and %s, which are sealed apart, so it may have further files. Have the writer run 'skytile seal' on their folder"
                        .formatted(spooled.stamp, chip, files.getFirst(), files.getLast()));
              }
            });
  }

  /** Throws if a name, or an earlier exposure, suggests that more rows follow those of a seal. */
  void checkNoneFollows(Step step, boolean isListed) {
    List<Path> files = staged.filesOf(step.group());
    if (ParquetExport.isShardFile(files.getFirst())) {
      return;
    }
    Optional<Path> alone =
        vouchedForAlone(step.group(), files)
            .filter(it -> isAPiece(it, step) && !isAnArchive(it))
            .or(() -> countedFolderOfAll(files))
            .or(
                () ->
                    Optional.of(files.getFirst()).filter(_ -> areFirstOfTheirChips(step.group())));
    if (alone.isPresent()) {
      throw new BadInput(
          "%s: %s may be only a part of it, since it is named like one of several pieces. Have the writer put all of an exposure's files into one subfolder that is not named so, and run 'skytile seal' on that. %s"
              .formatted(step.group().stamp, alone.get(), Wholeness.OR_AS_IT_IS));
    } else if (step.group().spansFiles) {
      checkChipsFiles(step.group(), isListed || camera.mayBeOneChip(step.group()));
    }
  }

  /** The file or the watched entry that has all its rows, with a seal or promise for no more. */
  private Optional<Path> vouchedForAlone(SpooledExposure spooled, List<Path> files) {
    Path file = files.getFirst();
    return switch (provenance.kind()) {
      case WATCHED_FILE -> Optional.of(file);
      case WATCHED_AS_ONE -> provenance.sealOfAll(files).map(FileNames::sealed);
      case GIVEN, WATCHED_PARTS ->
          Optional.of(file)
              .filter(it -> !spooled.spansFiles && sealsItself(it))
              .filter(it -> !isInItsPartition(it))
              .or(
                  () ->
                      provenance.sealOfAll(files).map(FileNames::sealed).filter(Listing::isFolder));
    };
  }

  /** Folders with different counters may be those of workers, each of which has whole chips. */
  private Optional<Path> countedFolderOfAll(List<Path> files) {
    return countedFolderOf(files.getFirst())
        .filter(
            first ->
                files.stream()
                    .allMatch(
                        it ->
                            countedFolderOf(it)
                                .flatMap(CutFiles::counterOf)
                                .equals(counterOf(first))));
  }

  /** The writer's folder that is named as a piece, unless the file's seal reaches beyond it. */
  private Optional<Path> countedFolderOf(Path file) {
    return sealOf(file).map(FileNames::sealed).stream()
        .flatMap(top -> Stream.iterate(top, this::isTheWriters, FileNames::folderOf))
        .filter(it -> isCounted(it) && Listing.isFolder(it) && !isAnArchive(it))
        .findFirst();
  }

  /** So is all below an exposure's folder, however deep the paths that ingest is given. */
  private boolean isTheWriters(Path path) {
    Path above = path.getParent();
    return above != null
        && (provenance.roots().contains(above)
            || (!provenance.isWatched()
                && FileNames.countsExposures(above)
                && !DATE_AND_TIME.matcher(FileNames.nameOf(above)).matches())
            || isTheWriters(above));
  }

  /** Whether ingest was given several exposures' files in it, so that its counter is of those. */
  private boolean isAnArchive(Path path) {
    return !provenance.isWatched()
        && isArchive.computeIfAbsent(
            path,
            _ ->
                staged.groups().stream()
                        .map(each -> FileNames.absolute(staged.firstSource(each).file()))
                        .filter(file -> file.startsWith(path))
                        .distinct()
                        .count()
                    > 1);
  }

  private boolean areFirstOfTheirChips(SpooledExposure spooled) {
    return spooled.spansFiles && staged.tablesOf(spooled).stream().allMatch(this::isFirstOfItsChip);
  }

  private boolean isFirstOfItsChip(Source table) {
    Matcher name = FIRST_OF_A_CHIP.matcher(FileNames.bare(table.file()));
    return name.matches()
        && table.chips().stream().allMatch(chip -> chip == Integer.parseInt(name.group(1)))
        && sealsItself(table.file());
  }

  private static boolean isAPiece(Path path, Step step) {
    return isCounted(path)
        || isFirstAfterItsCounter(path, step.group())
        || isFirstAfterItsId(path, step);
  }

  /** A name's only counter is the exposure's, whatever id that has or gets. */
  private static boolean isFirstAfterItsCounter(Path path, SpooledExposure spooled) {
    Matcher name = PLAINLY_FIRST.matcher(WholeCamera.withoutBand(spooled, FileNames.bare(path)));
    if (!name.matches() || endsInADecimal(name.group())) {
      return false;
    }
    String stem = name.group("stem");
    return Counters.in(stem).stream()
        .filter(it -> !OF_NO_EXPOSURE.matcher(stem.substring(0, it.start())).matches())
        .findFirst()
        .filter(it -> it.end() == stem.length())
        .isPresent();
  }

  private static boolean endsInADecimal(String name) {
    Matcher seconds = SECONDS.matcher(name);
    return VERSION.matcher(name).matches()
        || (seconds.matches() && Counters.hasATime(seconds.group("before")));
  }

  private static boolean isFirstAfterItsId(Path path, Step step) {
    Matcher name = FIRST.matcher(FileNames.bare(path));
    if (!name.matches()) {
      return false;
    }
    long number = Long.parseLong(name.group("number"));
    String before = name.group("before");
    boolean mayBeOfADate = before.matches(".*[0-9].*") && name.group("number").length() < 3;
    String bare = name.group("bare");
    boolean isItsIdOrChip =
        bare != null
            && (Integer.parseInt(bare) == number
                || step.group().chips.stream().allMatch(chip -> chip == Integer.parseInt(bare)));
    boolean isAFoldersVersion =
        bare != null && Integer.parseInt(bare) == 1 && step.group().spansFiles;
    return (number == step.id() || number == step.group().stamp.id())
        && !mayBeOfADate
        && !isItsIdOrChip
        && !isAFoldersVersion
        && !OF_NO_EXPOSURE.matcher(before).matches();
  }

  /** A counter that differs from chip to chip counts the chips, and one that they share pieces. */
  private void checkChipsFiles(SpooledExposure spooled, boolean comesByChip) {
    Map<String, Path> firstByCounter = new HashMap<>();
    for (Source table : staged.tablesOf(spooled)) {
      Path file = table.file();
      if (!sealsItself(file)) {
        continue;
      }
      boolean isNamedSo =
          counterOf(file)
              .map(counter -> firstByCounter.computeIfAbsent(counter, _ -> file))
              .filter(
                  first ->
                      (table.chips().cardinality() > 1 && !isInItsPartition(file))
                          || (!first.equals(file) && !isOfAPartition(file)))
              .isPresent();
      if (isNamedSo || (comesByChip && camera.hasDividedAChip(spooled, file))) {
        throw new BadInput(
            "%s: %s is sealed by itself, and its chip may have further files, since %s. Have the writer run 'skytile seal' on their folder"
                .formatted(
                    spooled.stamp,
                    file,
                    isNamedSo
                        ? "it is named like one of several pieces"
                        : "a chip has had several such files"));
      }
    }
  }

  private static boolean isOfAPartition(Path file) {
    return OF_A_PARTITION.matcher(FileNames.nameOf(file)).matches();
  }

  private static boolean isInItsPartition(Path file) {
    return isOfAPartition(file) && FileNames.nameOf(FileNames.folderOf(file)).contains("=");
  }

  private boolean sealsItself(Path file) {
    return sealOf(file).map(FileNames::sealed).filter(FileNames.absolute(file)::equals).isPresent();
  }

  private Optional<Path> sealOf(Path file) {
    return provenance.sealOfAll(List.of(file));
  }
}
