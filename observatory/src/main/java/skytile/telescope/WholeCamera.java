package skytile.telescope;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import skytile.export.ParquetExport;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;

/**
 * Whether an exposure's files are shown to be of the whole camera, so that a chip without rows was
 * only quiet. One part of an exposure can have the very rows of a cloudy whole one, so this needs
 * evidence, and with none the answer is no.
 */
final class WholeCamera {
  private static final String WORD = "(?i:(?:exposureId|exposure|exp|e|visit)[-_=]?)";
  private static final String DATE = "20[0-9]{2}-?[0-9]{2}-?[0-9]{2}";

  /** A counter of fewer digits may be a chip's, and so may a fraction of a second. */
  private static final Pattern EXPOSURE =
      Pattern.compile(
          "%s[0-9]+|%1$s?%s([-_.][0-9]{4,}|[T_][0-9]{2}([-:]?[0-9]{2}){1,2}Z?)?"
              .formatted(WORD, DATE));

  private static final String WORD_AND_NUMBER = "[^0-9]*[^-_.0-9][0-9]+";

  /** Those of the staged files. */
  final WidestTables precedents = new WidestTables();

  private final Staged staged;
  private final ChipTables chipTables;
  private final Provenance provenance;
  private final Map<Path, Integer> exposuresInSeal = new HashMap<>();

  WholeCamera(Staged staged, ChipTables chipTables, Provenance provenance) {
    this.staged = staged;
    this.chipTables = chipTables;
    this.provenance = provenance;
    for (SpooledExposure spooled : staged.groups()) {
      provenance
          .sealOfAll(staged.filesOf(spooled))
          .ifPresent(seal -> exposuresInSeal.merge(seal, 1, Integer::sum));
      if (chipTables.areItsOwn(spooled)) {
        staged.tablesOf(spooled).stream()
            .filter(table -> table.chips().cardinality() > 1)
            .forEach(table -> precedents.add(formOf(spooled, table), table.chips()));
      }
    }
  }

  /** No camera is divided so that one file lacks only so few of its chips. */
  static int mostQuiet(BitSet camera) {
    return camera.cardinality() / 10;
  }

  /**
   * Judges an exposure that lacks some chips.
   *
   * @param comesInParts whether the operator has listed chips, and so said that exposures may
   */
  boolean isShown(Step step, BitSet camera, BitSet absent, boolean comesInParts) {
    SpooledExposure spooled = step.group();
    List<Source> tables = staged.tablesOf(spooled);
    Source first = tables.getFirst();
    boolean isSealed = provenance.sealOfAll(staged.filesOf(spooled)).isPresent();
    if (ParquetExport.isShardFile(first.file())) {
      return true;
    } else if (spooled.spansFiles && !isSealed) {
      return false;
    } else if (hasAPrecedent(spooled, camera)) {
      return true;
    } else if (isDividedByChip(spooled)) {
      // Fewer chips than a raft has cannot be a raft that failed.
      return isSealed
          && tables.stream().allMatch(it -> it.chips().cardinality() > absent.cardinality());
    } else if (FileNames.isRaft(first.file())) {
      return false;
    } else if (first.chips().cardinality() > 1 && absent.cardinality() <= mostQuiet(camera)) {
      return true;
    } else if (!chipTables.areItsOwn(spooled)) {
      return !mayBeOneChip(spooled)
          || (!first.namesItsChip() && FileNames.bare(first.file()).matches(WORD_AND_NUMBER))
          || hasItsOwnCoverage(spooled, camera);
    }
    // Any folder that was given to ingest may be one chip's, with a file for each exposure.
    boolean mayBeInAChipsFolder =
        comesInParts && !provenance.isWatched() && first.namesItsChip() && mayBeOneChip(spooled);
    return hasItsOwnCoverage(spooled, camera)
        || (!mayBeInAChipsFolder && isNamedForItsExposure(step));
  }

  /**
   * The same evidence where the camera is unknown, for one file whose name may count chips or
   * exposures.
   */
  boolean hasAWitness(Step step) {
    BitSet camera = new BitSet();
    return hasAPrecedent(step.group(), camera)
        || hasItsOwnCoverage(step.group(), camera)
        || isNamedForItsExposure(step);
  }

  /** Without a column of chips, only a number in its name could make a file one chip's. */
  boolean mayBeOneChip(SpooledExposure spooled) {
    return staged.tablesOf(spooled).stream()
        .allMatch(
            table ->
                table.namesItsChip()
                    ? table.chips().cardinality() <= 1
                    : FileNames.chip(table.file()).isPresent());
  }

  private boolean isDividedByChip(SpooledExposure spooled) {
    return chipTables.of(spooled).isPresent()
        || (spooled.chips.cardinality() > 1
            && staged.tablesOf(spooled).stream().allMatch(it -> it.chips().cardinality() <= 1));
  }

  private boolean hasAPrecedent(SpooledExposure spooled, BitSet camera) {
    String form = formOf(spooled, staged.firstSource(spooled));
    return List.of(precedents.of(form), provenance.precedents().of(form)).stream()
        .anyMatch(chips -> !chips.isEmpty() && lacked(chips, camera) <= mostQuiet(camera));
  }

  /** An exposure has one coverage, so a file that it is named for, or lies in, is the exposure. */
  private boolean hasItsOwnCoverage(SpooledExposure spooled, BitSet camera) {
    Path unit = unitOf(spooled);
    boolean hasNoChips = !staged.firstSource(spooled).namesItsChip() && !mayBeOneChip(spooled);
    boolean isOfTheCamera =
        hasNoChips
            || (spooled.limiting.cardinality() > 1
                && lacked(spooled.limiting, camera) <= mostQuiet(camera));
    return isOfTheCamera
        && !FileNames.namesAChip(unit)
        && spooled.coverageFiles.stream()
            .map(FileNames::stem)
            .anyMatch(FileNames.stem(unit)::equals);
  }

  /**
   * Whether the writer's part of the path says only which exposure it is, as {@code e7.csv} does,
   * and so leaves no room for a second file of it.
   */
  boolean isNamedForItsExposure(Step step) {
    Path path = unitOf(step.group());
    for (; path.getParent() != null; path = FileNames.folderOf(path)) {
      if (!saysOnlyWhichExposure(path, step)) {
        return false;
      } else if (provenance.roots().contains(path)
          || provenance.roots().contains(path.getParent())) {
        Path root = FileNames.folderOf(path);
        return provenance.isWatched() || !(FileNames.namesAChip(root) || FileNames.isRaft(root));
      }
    }
    return false;
  }

  private boolean saysOnlyWhichExposure(Path path, Step step) {
    SpooledExposure spooled = step.group();
    String name =
        withoutBand(
            spooled, FileNames.isTable(path) ? FileNames.bare(path) : FileNames.nameOf(path));
    String id = "0*(%s|%s)".formatted(step.id(), spooled.stamp.id());
    boolean isOneChip = mayBeOneChip(spooled);
    if (EXPOSURE.matcher(name).matches()
        || (step.isRenumbered() && name.equals(Long.toString(spooled.stamp.id())))
        || (!isOneChip
            && name.matches(WORD + "?[0-9][-_.:T0-9]*Z?")
            && Counters.in(name).isEmpty())) {
      return true;
    } else if (!provenance.isWatched() || !provenance.roots().contains(FileNames.folderOf(path))) {
      return false;
    }
    // An entry's name differs from every other exposure's, so its only number must count those.
    boolean hasNoChips = !staged.firstSource(spooled).namesItsChip();
    return name.matches("[0-9]{4,7}")
        || (!isOneChip && name.matches(id))
        || (hasNoChips
            && Counters.in(name).size() == 1
            && name.matches("[^0-9]*[^-_.0-9]" + id + "|.*[^0-9][0-9]{4,7}"));
  }

  /** What its seal is named for. But a folder's seal may list the one chip that did not crash. */
  private Path unitOf(SpooledExposure spooled) {
    List<Path> files = staged.filesOf(spooled);
    Optional<Path> sealed = provenance.sealOfAll(files).map(FileNames::sealed);
    return sealed
        .filter(it -> !mayBeOneChip(spooled) && (spooled.spansFiles || isItsOnlyExposure(it)))
        .orElse(FileNames.absolute(files.getFirst()));
  }

  private boolean isItsOnlyExposure(Path sealed) {
    return exposuresInSeal.getOrDefault(FileNames.sealOf(sealed), 0) == 1;
  }

  /** The writer's part of its path, without the numbers and the band. */
  private String formOf(SpooledExposure spooled, Source table) {
    Path file = FileNames.absolute(table.file());
    Path root = FileNames.folderOf(file);
    while (root.getParent() != null && !provenance.roots().contains(root)) {
      root = FileNames.folderOf(root);
    }
    return withoutBand(spooled, root.relativize(file).toString()).replaceAll("[0-9]+", "0");
  }

  private static String withoutBand(SpooledExposure spooled, String name) {
    return name.replaceAll("(?i)[-_.]" + spooled.stamp.band().letter() + "(?=[-_./]|$)", "");
  }

  private static int lacked(BitSet chips, BitSet camera) {
    return (int) camera.stream().filter(chip -> !chips.get(chip)).count();
  }
}
