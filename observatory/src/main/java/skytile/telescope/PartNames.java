package skytile.telescope;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import skytile.export.ParquetExport;
import skytile.table.ExposureStamp;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;

/**
 * The signs, in the name of an exposure's only file, that it has others. They matter only where the
 * operator has listed no chips.
 */
final class PartNames {
  /** Its last number is no id, even where the two happen to be equal. */
  private static final Pattern PART =
      Pattern.compile("(?i)(.*[^a-z])?(part|half|quad|quadrant)[-_]?[0-9]+");

  /** Such as {@code e7}, {@code 20270105_0007} or {@code 20270105T0300}. */
  private static final Pattern ONE_EXPOSURE =
      Pattern.compile(
          "(?i)(e|exp|exposure|visit|20[0-9]{6}[-_.])[-_]?[0-9]+|[0-9]{1,7}|.*[0-9]T[0-9]{2}[-:]?[0-9]{2}.*");

  private final Staged staged;
  private final boolean isWatched;
  private final boolean othersSpanFiles;
  private final Map<Path, Integer> exposuresInFolder = new HashMap<>();

  /** The names, apart from their last number, of which some file shows that this is no chip. */
  private final Set<String> countedNames = new HashSet<>();

  /** A watched file is an entry by itself, so its folder's name says nothing. */
  PartNames(Staged staged, boolean isWatched) {
    this.staged = staged;
    this.isWatched = isWatched;
    othersSpanFiles = staged.groups().stream().anyMatch(each -> each.spansFiles);
    staged.groups().forEach(each -> exposuresInFolder.merge(folderOf(each), 1, Integer::sum));
    staged.groups().stream()
        .filter(spooled -> !spooled.spansFiles && spooled.tables.size() == 1)
        .map(staged::firstSource)
        .filter(source -> source.chips().cardinality() > 1)
        .forEach(source -> countedNames.add(FileNames.apartFromChip(source.file())));
  }

  /** Whether it seems one chip's or one raft's, so that its seal says nothing of the rest. */
  boolean isAPart(SpooledExposure spooled) {
    return isPlainlyAPart(spooled)
        || (isNamedAsAChip(spooled) && !staged.firstSource(spooled).chips().isEmpty());
  }

  /** The same, but for a number that may count exposures and only happen to be its rows' chip. */
  boolean isPlainlyAPart(SpooledExposure spooled) {
    Path file = staged.firstSource(spooled).file();
    return FileNames.isRaft(file)
        || FileNames.namesAChip(file)
        || (isAlone(spooled) && FileNames.namesAChip(folderOf(spooled)))
        || (isNamedAsAChip(spooled) && (hasItsFolder(spooled) || countsParts(spooled)));
  }

  /** Whether it is not plainly named for the whole exposure. */
  boolean mayBeAPart(Step step) {
    SpooledExposure spooled = step.group();
    Source source = staged.firstSource(spooled);
    String name = nameOf(spooled);
    String id = "0*(%s|%s)".formatted(step.id(), spooled.stamp.id());
    if (spooled.spansFiles || ParquetExport.isShardFile(source.file())) {
      return false;
    } else if (countsParts(spooled)
        || (isAlone(spooled) && FileNames.namesAChip(folderOf(spooled)))) {
      return true;
    } else if (name.matches("[0-9]+")) {
      return hasItsFolder(spooled) || (isAlone(spooled) && othersSpanFiles);
    } else if (name.matches("(.*[^0-9])?" + id) && !othersSpanFiles) {
      return hasItsFolder(spooled) && isOnlyOn(source, FileNames.chip(source.file()).orElse(-1));
    } else if (hasItsFolder(spooled)) {
      return true;
    }
    // Without a chip column, only a number could tell one part from another.
    boolean couldBeOne = source.namesItsChip() || name.matches(".*[-_.][0-9]{1,3}");
    return othersSpanFiles && couldBeOne && !FileNames.countsExposures(source.file());
  }

  /** As in {@code R0}, {@code half2}, or {@code e7_01}, where a number follows the exposure's. */
  boolean countsParts(SpooledExposure spooled) {
    long id = spooled.stamp.id();
    String own = id == ExposureStamp.NO_ID ? "[0-9]{1,4}" : "0*" + id;
    return FileNames.isRaft(staged.firstSource(spooled).file())
        || PART.matcher(nameOf(spooled)).matches()
        || nameOf(spooled)
            .matches("(?i)(.*[^a-z])?(e|exp|exposure|visit)[-_]?" + own + "[-_.].*[0-9]");
  }

  private boolean hasItsFolder(SpooledExposure spooled) {
    return isAlone(spooled) && ONE_EXPOSURE.matcher(FileNames.nameOf(folderOf(spooled))).matches();
  }

  private boolean isAlone(SpooledExposure spooled) {
    return !isWatched && exposuresInFolder.getOrDefault(folderOf(spooled), 0) == 1;
  }

  private Path folderOf(SpooledExposure spooled) {
    return FileNames.folderOf(staged.firstSource(spooled).file());
  }

  /** Without its format and its band. */
  private String nameOf(SpooledExposure spooled) {
    String band = "(?i)[-_.]" + spooled.stamp.band().letter() + "(?=[-_.]|$)|Z$";
    return FileNames.bare(staged.firstSource(spooled).file()).replaceAll(band, "");
  }

  /** Whether its file is called {@code ccd3.csv} or {@code 3.csv}, or {@code e7_003.csv}. */
  boolean isNamedAsAChip(SpooledExposure spooled) {
    return isNamedAsAChip(spooled, false);
  }

  /** Those that can give up an exposure. The others only set one chip's file aside. */
  List<Path> ofExposures(List<Path> skips) {
    Set<String> chipNames = new HashSet<>();
    for (SpooledExposure spooled : skips.isEmpty() ? List.<SpooledExposure>of() : staged.groups()) {
      Path file = staged.firstSource(spooled).file();
      if (spooled.spansFiles
          || (isNamedAsAChip(spooled, true)
              && FileNames.chip(file).orElse(-1) != spooled.stamp.id())) {
        chipNames.add(FileNames.apartFromChip(file));
      }
    }
    return skips.stream()
        .filter(
            skip ->
                (FileNames.nameOf(skip).matches("[0-9]+\\.skip") && !Listing.isFolder(skip))
                    || !chipNames.contains(FileNames.apartFromChip(FileNames.unskipped(skip))))
        .toList();
  }

  private boolean isNamedAsAChip(SpooledExposure spooled, boolean isWary) {
    Source first = staged.firstSource(spooled);
    String name = FileNames.nameOf(first.file());
    OptionalInt chip = FileNames.chip(first.file());
    boolean isOnlyANumber = name.matches("[0-9]+\\.[^0-9]*");
    if (!name.equals(FileNames.withoutChip(name))) {
      return true;
    } else if (chip.isEmpty()) {
      return false;
    } else if (!first.namesItsChip()) {
      return isOnlyANumber || (isWary && Counters.in(name).size() > 1);
    }
    // In n1_0003.csv the 3 can only be exposure 3's id, but in e3_003.csv the id is given before.
    boolean isItsId =
        chip.getAsInt() == spooled.stamp.id()
            && !(Counters.in(name).size() > 1 && Staged.isInItsOwnFolder(spooled, first.file()))
            && !name.matches("(.*[^0-9])?0*" + chip.getAsInt() + "[^0-9]+[0-9].*");
    return isOnlyOn(first, chip.getAsInt())
        && (isOnlyANumber
            || !(isItsId
                || (FileNames.countsExposures(first.file())
                    && !Staged.isInItsOwnFolder(spooled, first.file()))
                || countedNames.contains(FileNames.apartFromChip(first.file()))));
  }

  private static boolean isOnlyOn(Source source, int chip) {
    return source.namesItsChip() && source.chips().stream().allMatch(own -> own == chip);
  }
}
