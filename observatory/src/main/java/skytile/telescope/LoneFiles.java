package skytile.telescope;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import skytile.archive.ParquetExport;
import skytile.table.ExposureStamp;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;

/**
 * Judges an exposure's only file, where nothing says that it is divided by chip. If it lacks some,
 * they may be quiet, or in a file that has yet to come.
 */
final class LoneFiles {
  /** No camera is divided so that one file lacks only this part of its chips. */
  private static final double QUIET_PART = 0.1;

  /** Its last number is no id, even where the two happen to be equal. */
  private static final Pattern PART =
      Pattern.compile("(?i)(.*[^a-z])?(part|half|quad|quadrant)[-_]?[0-9]+");

  /** Such as {@code e7_01}, where the number after the exposure's own counts something else. */
  private static final Pattern ID_AND_NUMBER =
      Pattern.compile(
          "(?i)(?:.*[^a-z])?(?:e|exp|exposure|visit)[-_]?([0-9]+)[-_.][0-9]+(?:of[0-9]+)?");

  /** In that place, a date or an MJD names a night, whose exposures the last number counts. */
  private static final Pattern NIGHT =
      Pattern.compile("(?:20[0-9]{2}[01][0-9][0-3][0-9][-_.]|[56][0-9]{4}\\.)[0-9]+");

  /** Unlike a date, these name one exposure. */
  private static final Pattern TIME_OF_DAY = Pattern.compile(".*[0-9]T[0-9]{2}[-:]?[0-9]{2}.*");

  private final Staged staged;
  private final Map<Path, Long> exposuresInFolder;
  private final Set<String> namesOfParts = new HashSet<>();
  private final Set<String> numberings = new HashSet<>();
  private final Map<String, List<BitSet>> chipsByName = new HashMap<>();
  private final Map<String, Boolean> isWholeByName = new HashMap<>();

  /** A watched folder holds many exposures, though they are staged one at a time. */
  LoneFiles(Staged staged, boolean isInWatchedFolder) {
    this.staged = staged;
    exposuresInFolder =
        isInWatchedFolder
            ? Map.of()
            : staged.groups().stream()
                .collect(groupingBy(each -> FileNames.folderOf(fileOf(each)), counting()));
    List<Source> sources = staged.sources();
    for (SpooledExposure spooled : staged.groups()) {
      if (spooled.spansFiles) {
        List<Path> files =
            spooled.tables.stream().map(table -> sources.get(table).file()).distinct().toList();
        files.forEach(file -> namesOfParts.add(pattern(file)));
        if (files.size() > 1
            && files.stream().map(FileNames::apartFromChip).distinct().count() == 1) {
          numberings.add(numbering(files.getFirst()));
        }
      } else {
        chipsByName
            .computeIfAbsent(pattern(fileOf(spooled)), _ -> new ArrayList<>())
            .add(spooled.chips);
      }
    }
  }

  static boolean isNearlyAll(BitSet absent, BitSet camera) {
    return absent.cardinality() <= QUIET_PART * camera.cardinality();
  }

  boolean isRaft(SpooledExposure spooled) {
    return FileNames.isRaft(fileOf(spooled)) && staged.firstSource(spooled).namesItsChip();
  }

  /**
   * Whether its path leaves room for another file of the same exposure.
   *
   * @param given the chips that the user has listed. The list says that exposures come in parts
   */
  boolean mayBeAPart(Step step, BitSet given) {
    SpooledExposure spooled = step.group();
    Path file = fileOf(spooled);
    if (spooled.spansFiles || ParquetExport.isShardFile(file)) {
      return false;
    }
    String name = FileNames.bare(file).replaceFirst("(?i)([-_.]" + bandOf(step) + "|Z)$", "");
    boolean countsParts = PART.matcher(name).matches();
    String folder = FileNames.nameOf(FileNames.folderOf(file));
    boolean statesChips = staged.firstSource(spooled).namesItsChip();
    if (isRaft(spooled)
        || isNumberedPart(step)
        || (statesChips && !folder.equals(FileNames.withoutChip(folder)))) {
      return true;
    } else if (!countsParts && name.matches("(.*[^0-9])?" + idsOf(step))) {
      return false;
    } else if (folder.matches("[^0-9]*" + idsOf(step) + "[^0-9]*")
        && exposuresInFolder.getOrDefault(FileNames.folderOf(file), 0L) == 1) {
      return statesChips || !given.isEmpty() || FileNames.chip(file).isPresent();
    } else if (!statesChips) {
      // All its rows would be on chip 0, which is not what the list leads one to expect.
      boolean isNumbered =
          name.matches(".*[-_.][0-9]+")
              && Counters.in(name).stream().anyMatch(counter -> counter.end() == name.length());
      return (countsParts || (isNumbered && !FileNames.countsExposures(file)))
          && FileNames.chip(file).stream().anyMatch(given::get);
    }
    return (countsParts || !endsWithACounter(name, spooled))
        && (spooled.chips.intersects(given) || namesOfParts.contains(pattern(file)));
  }

  /** Whether its last number seems to count parts, even if that happens to equal the id. */
  boolean isNumberedPart(Step step) {
    Path file = fileOf(step.group());
    String name = FileNames.bare(file).replaceFirst("(?i)[-_.]" + bandOf(step) + "(?=[-_.]|$)", "");
    Path folder = FileNames.folderOf(file);
    Matcher both = ID_AND_NUMBER.matcher(name);
    if (step.group().spansFiles || FileNames.chip(file).isEmpty()) {
      return false;
    } else if (numberings.contains(numbering(file))) {
      return true;
    } else if (both.matches()) {
      return step.group().stamp.id() == ExposureStamp.NO_ID
          ? !NIGHT.matcher(name.substring(both.start(1))).matches()
          : both.group(1).matches(idsOf(step));
    }
    return name.matches("[0-9]+")
        && exposuresInFolder.getOrDefault(folder, 0L) == 1
        && (FileNames.countsExposures(folder)
            || FileNames.nameOf(folder).matches(idsOf(step))
            || TIME_OF_DAY.matcher(FileNames.nameOf(folder)).matches());
  }

  /** Whether another exposure's only file, with the same name but for numbers, has the camera. */
  boolean isNamedAsAWhole(SpooledExposure spooled, BitSet camera) {
    return isWholeByName.computeIfAbsent(
        pattern(fileOf(spooled)),
        name ->
            chipsByName.getOrDefault(name, List.of()).stream()
                .anyMatch(
                    chips -> {
                      BitSet absent = (BitSet) camera.clone();
                      absent.andNot(chips);
                      return isNearlyAll(absent, camera);
                    }));
  }

  /** In {@code e2_half1} the id comes before the last number, which so counts something else. */
  private static boolean endsWithACounter(String name, SpooledExposure spooled) {
    return name.matches(".*[0-9]")
        && Counters.in(name).stream()
            .filter(counter -> counter.end() < name.length())
            .map(MatchResult::group)
            .noneMatch(digits -> digits.matches("0*" + spooled.stamp.id()));
  }

  private static String bandOf(Step step) {
    return step.group().stamp.band().letter();
  }

  /** Matches the id that it gets, and the one that its table gives. */
  private static String idsOf(Step step) {
    return "0*(%s|%s)"
        .formatted(step.id(), step.isRenumbered() ? step.group().stamp.id() : step.id());
  }

  private Path fileOf(SpooledExposure spooled) {
    return staged.firstSource(spooled).file();
  }

  /** What {@code alpha/1.csv} shares with {@code bravo/2.csv}, or {@code a_1} with {@code b_2}. */
  private static String numbering(Path file) {
    return FileNames.folderOf(file).getParent()
        + "/*/"
        + FileNames.bare(file).replaceAll("[0-9]+", "0").replaceFirst(".*(?=[-_.]0$)", "*");
  }

  private static String pattern(Path file) {
    return file.toAbsolutePath().normalize().toString().replaceAll("[0-9]+", "0");
  }
}
