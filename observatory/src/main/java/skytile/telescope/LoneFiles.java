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
import java.util.regex.Pattern;
import skytile.archive.ParquetExport;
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

  private final Staged staged;
  private final Map<Path, Long> exposuresInFolder;
  private final Set<String> namesOfParts = new HashSet<>();
  private final Map<String, List<BitSet>> chipsByName = new HashMap<>();
  private final Map<String, Boolean> isWholeByName = new HashMap<>();

  LoneFiles(Staged staged) {
    this.staged = staged;
    exposuresInFolder =
        staged.groups().stream()
            .collect(groupingBy(each -> FileNames.folderOf(fileOf(each)), counting()));
    List<Source> sources = staged.sources();
    for (SpooledExposure spooled : staged.groups()) {
      if (spooled.spansFiles) {
        spooled.tables.forEach(table -> namesOfParts.add(pattern(sources.get(table).file())));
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
    if (isRaft(spooled) || (statesChips && !folder.equals(FileNames.withoutChip(folder)))) {
      return true;
    } else if (!countsParts && name.matches("(.*[^0-9])?" + idsOf(step))) {
      return false;
    } else if (folder.matches("[^0-9]*" + idsOf(step) + "[^0-9]*")
        && exposuresInFolder.getOrDefault(FileNames.folderOf(file), 0L) == 1) {
      return statesChips || !given.isEmpty();
    }
    return statesChips
        && (countsParts || !endsWithACounter(name, spooled))
        && (spooled.chips.intersects(given) || namesOfParts.contains(pattern(file)));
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

  private static String pattern(Path file) {
    return file.toAbsolutePath().normalize().toString().replaceAll("[0-9]+", "0");
  }
}
