package skytile.telescope;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  private static final String EMPTY_OF_AN_EXPORT =
      ".*/empty/exposureId=[0-9]+_mjd=[0-9.]+_band=.\\.csv";

  private static final String WORD_AND_NUMBER = "[^0-9]*[^-_.0-9][0-9]+";

  /** A time of day or a long id says which exposure it is, so a further counter may be a chip. */
  private static final Pattern ONE_MOMENT =
      Pattern.compile("[0-9]T[0-9]|[0-9]{9}|[0-9]{8}[-_][0-9]{6}");

  /** A word for a part, or so few letters that they may be a chip's. */
  private static final Pattern PART_WORD =
      Pattern.compile(
          "(?i)chip|ccd|det(?!ect(ion|ed))|sensor|amp|raft|part|half|quad|north|south|east|west|left|right"
              + "|(?<![a-z])(?![tz](?![a-z])(?<=[0-9].))[a-z]{1,2}(?![a-z])");

  /** Those of the staged files. */
  final WidestTables precedents = new WidestTables();

  private final Staged staged;
  private final ChipTables chipTables;
  private final Provenance provenance;
  private final PartNames names;
  private final Map<Path, List<Path>> emptyInSeal = new HashMap<>();
  private final Map<Path, Integer> exposuresInSeal = new HashMap<>();

  WholeCamera(Staged staged, ChipTables chipTables, PartNames names, Provenance provenance) {
    this.names = names;
    this.staged = staged;
    this.chipTables = chipTables;
    this.provenance = provenance;
    for (SpooledExposure spooled : staged.groups()) {
      provenance
          .sealOfAll(staged.filesOf(spooled))
          .ifPresent(seal -> exposuresInSeal.merge(seal, 1, Integer::sum));
    }
    for (Path empty : staged.emptyFiles()) {
      provenance
          .sealOfAll(List.of(empty))
          .ifPresent(seal -> emptyInSeal.computeIfAbsent(seal, _ -> new ArrayList<>()).add(empty));
    }
    for (SpooledExposure spooled : staged.groups()) {
      if (chipTables.areItsOwn(spooled) && !mayBeOneChip(spooled)) {
        precedents.add(layoutOf(spooled), spooled.chips);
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
    Source first = staged.firstSource(spooled);
    Path file = FileNames.absolute(first.file());
    Optional<Path> seal = provenance.sealOfAll(staged.filesOf(spooled));
    boolean isOneTable = !spooled.spansFiles && !isDividedByChip(spooled);
    if (ParquetExport.isShardFile(file) || file.toString().matches(EMPTY_OF_AN_EXPORT)) {
      return true;
    } else if (isOneTable && !mayBeOneChip(spooled) && absent.cardinality() <= mostQuiet(camera)) {
      return true;
    } else if (seal.isEmpty()
        ? spooled.spansFiles || (chipTables.areItsOwn(spooled) && names.mayBeAPart(step))
        : seal.get().equals(FileNames.sealOf(file)) && names.countsParts(spooled)) {
      return false;
    } else if (hasAPrecedent(spooled, camera) || hasATableForEachChip(spooled, camera)) {
      return true;
    } else if (isDividedByChip(spooled) || FileNames.isRaft(file) || wasOneOfSeveral(spooled)) {
      return false;
    } else if (!chipTables.areItsOwn(spooled)) {
      return !mayBeOneChip(spooled)
          || (!first.namesItsChip() && FileNames.bare(first.file()).matches(WORD_AND_NUMBER))
          || hasItsOwnCoverage(step, camera);
    }
    // Any folder that was given to ingest may be one chip's, with a file for each exposure.
    boolean mayBeInAChipsFolder =
        comesInParts
            && !provenance.isWatched()
            && first.namesItsChip()
            && mayBeOneChip(spooled)
            && unitOf(step).equals(file);
    return hasItsOwnCoverage(step, camera) || (!mayBeInAChipsFolder && isNamedForItsExposure(step));
  }

  /**
   * The same evidence where the camera is unknown, for one file whose name may count chips or
   * exposures.
   */
  boolean hasAWitness(Step step) {
    BitSet camera = new BitSet();
    return hasAPrecedent(step.group(), camera)
        || hasItsOwnCoverage(step, camera)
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
    String layout = layoutOf(spooled);
    // The few chips that several tables lack may be a small raft's.
    int most = spooled.spansFiles || spooled.tables.size() > 1 ? 0 : mostQuiet(camera);
    return Stream.of(precedents.of(layout), provenance.precedents().of(layout))
        .anyMatch(chips -> !chips.isEmpty() && lacked(chips, camera) <= most);
  }

  /** A table with no rows may not say which chip it is of, but a seal's tables can be counted. */
  private boolean hasATableForEachChip(SpooledExposure spooled, BitSet camera) {
    Optional<Path> seal = sealOfItsOwn(spooled);
    long withRows =
        staged.tablesOf(spooled).stream()
            .filter(it -> it.chips().intersects(spooled.chips))
            .count();
    return seal.isPresent()
        && mayBeOneChip(spooled)
        && withRows == spooled.chips.cardinality()
        && lacked(spooled.chips, camera)
            == staged.emptyTables().values().stream()
                .flatMap(List::stream)
                .filter(it -> provenance.sealOfAll(List.of(it.file())).equals(seal))
                .count();
  }

  /** Whether its only table is named like one that another exposure had beside others. */
  private boolean wasOneOfSeveral(SpooledExposure spooled) {
    String own = layoutOf(spooled);
    String form = formOf(spooled, FileNames.absolute(staged.firstSource(spooled).file())) + "=";
    return spooled.tables.size() == 1
        && Stream.of(precedents, provenance.precedents())
            .flatMap(all -> all.widestByLayout().keySet().stream())
            .anyMatch(
                it -> !it.equals(own) && (it.contains("{" + form) || it.contains(" " + form)));
  }

  /** An exposure has one coverage, so a file that it is named for, or lies in, is the exposure. */
  private boolean hasItsOwnCoverage(Step step, BitSet camera) {
    SpooledExposure spooled = step.group();
    Path unit = unitOf(step);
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
    Path path = unitOf(step);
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
    boolean isSealed =
        provenance
            .sealOfAll(staged.filesOf(spooled))
            .filter(FileNames.sealOf(path)::equals)
            .isPresent();
    boolean isAnEntry =
        provenance.roots().contains(FileNames.folderOf(path))
            && (provenance.isWatched() || !Staged.isInItsOwnFolder(spooled, path));
    if (EXPOSURE.matcher(name).matches()
        || (isSealed
            && isAnEntry
            && name.matches("(?i)[a-z]{3}.*[0-9]")
            && !mayNameAPart(name, step))
        || (step.isRenumbered() && name.equals(Long.toString(spooled.stamp.id())))
        || (!isOneChip
            && name.matches(WORD + "?[0-9][-_.:T0-9]*Z?")
            && Counters.in(name).isEmpty())) {
      return true;
    } else if (!provenance.isWatched() || !isAnEntry) {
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

  /** Whether it has anything but plain words, times and the exposure's own number. */
  private boolean mayNameAPart(String name, Step step) {
    String own = "0*(%s|%s)|[0-9]{4,}".formatted(step.id(), step.group().stamp.id());
    List<MatchResult> counters = Counters.in(name);
    return PART_WORD.matcher(name.replaceFirst("^" + WORD + "(?=[0-9])", "")).find()
        || counters.size() > (mayBeOneChip(step.group()) && ONE_MOMENT.matcher(name).find() ? 0 : 1)
        || counters.stream().anyMatch(counter -> !counter.group().matches(own));
  }

  /** What its seal is named for. But a folder's seal may list the one part that did not crash. */
  private Path unitOf(Step step) {
    SpooledExposure spooled = step.group();
    List<Path> files = staged.filesOf(spooled);
    boolean mayBeAPart =
        files.size() > 1
            ? mayBeOneChip(spooled)
            : mayNameAPart(withoutBand(spooled, FileNames.bare(files.getFirst())), step)
                || FileNames.chip(files.getFirst()).isPresent();
    return sealOfItsOwn(spooled)
        .map(FileNames::sealed)
        .filter(
            it ->
                !mayBeAPart
                    && (files.size() > 1 || it.equals(FileNames.folderOf(files.getFirst()))))
        .orElse(FileNames.absolute(files.getFirst()));
  }

  private Optional<Path> sealOfItsOwn(SpooledExposure spooled) {
    return provenance
        .sealOfAll(staged.filesOf(spooled))
        .filter(seal -> exposuresInSeal.getOrDefault(seal, 0) == 1);
  }

  /** How many tables it has of each form of path, such as <code>{e0/R0.csv=25}</code>. */
  private String layoutOf(SpooledExposure spooled) {
    List<Path> files =
        new ArrayList<>(staged.tablesOf(spooled).stream().map(Source::file).toList());
    sealOfItsOwn(spooled).map(emptyInSeal::get).orElse(List.of()).stream()
        .filter(empty -> !files.contains(empty))
        .forEach(files::add);
    Map<String, Integer> forms = new TreeMap<>();
    files.forEach(file -> forms.merge(formOf(spooled, FileNames.absolute(file)), 1, Integer::sum));
    return forms.toString();
  }

  /** The writer's part of a path, without the numbers and the band. */
  private String formOf(SpooledExposure spooled, Path file) {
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
