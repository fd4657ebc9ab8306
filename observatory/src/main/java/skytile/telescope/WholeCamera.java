package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import skytile.export.ParquetExport;
import skytile.telescope.FileReading.Source;
import skytile.telescope.Numbering.Step;

/**
 * Whether an exposure's files are shown to be of the whole camera, so that a chip without rows was
 * only quiet. One part of an exposure can have the very rows of a cloudy whole one, so this needs
 * evidence from rows, seals or the coverage, and with none the answer is no. A name can only raise
 * a doubt, since a part may be named like anything.
 */
final class WholeCamera {
  private static final String EMPTY_OF_AN_EXPORT =
      ".*/empty/exposureId=[0-9]+_mjd=[0-9.]+_band=.\\.csv";

  /** Those of the staged files. */
  final WidestTables precedents = new WidestTables();

  private final Staged staged;
  private final ChipTables chipTables;
  private final Provenance provenance;
  private final PartNames names;
  private final Map<Path, List<Path>> emptyInSeal = new HashMap<>();
  private final Map<Path, List<Source>> emptyTablesInSeal = new HashMap<>();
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
    staged.emptyTables().values().stream()
        .flatMap(List::stream)
        .forEach(
            table ->
                provenance
                    .sealOfAll(List.of(table.file()))
                    .ifPresent(
                        seal ->
                            emptyTablesInSeal
                                .computeIfAbsent(seal, _ -> new ArrayList<>())
                                .add(table)));
    for (SpooledExposure spooled : staged.groups()) {
      // Chips' names that all differ, as by a hash, would fill the log with layouts that never
      // recur.
      if (chipTables.areItsOwn(spooled)
          && (!mayBeOneChip(spooled) || formsOf(spooled).size() == 1)) {
        precedents.add(layoutOf(spooled), spooled.chips);
      }
      noteDividedChips(spooled);
    }
  }

  /** One chip's further file under another kind of name may be a stray copy, and is no habit. */
  private void noteDividedChips(SpooledExposure spooled) {
    Map<Integer, List<Path>> divided =
        chipTables.areItsOwn(spooled) ? staged.dividedChips(spooled) : Map.of();
    for (List<Path> files : divided.values()) {
      Set<String> forms = files.stream().map(it -> formOf(spooled, it)).collect(toSet());
      if (divided.size() > 1 || forms.size() < files.size()) {
        forms.forEach(precedents::addDividing);
      }
    }
  }

  /** Whether a file of this form has been one of several of a chip. */
  boolean hasDividedAChip(SpooledExposure spooled, Path file) {
    return Stream.of(precedents, provenance.precedents())
        .map(WidestTables::dividingForms)
        .anyMatch(forms -> !forms.isEmpty() && forms.contains(formOf(spooled, file)));
  }

  /** Judges an exposure that lacks some of these chips, beside those that are marked as missing. */
  boolean isShown(Step step, BitSet camera, BitSet marked) {
    SpooledExposure spooled = step.group();
    Path file = FileNames.absolute(staged.firstSource(spooled).file());
    Optional<Path> seal = provenance.sealOfAll(staged.filesOf(spooled));
    boolean isOneTable = !spooled.spansFiles && spooled.tables.size() == 1;
    BitSet working = (BitSet) camera.clone();
    working.andNot(marked);
    if (isOneTable && coversTheCamera(spooled, camera)) {
      working.and(spooled.limiting);
    }
    if (ParquetExport.isShardFile(file) || file.toString().matches(EMPTY_OF_AN_EXPORT)) {
      return true;
    } else if (isOneTable && lacked(spooled.chips, working) == 0) {
      return true;
    } else if (spooled.chips.cardinality() > 1 && arePathsOfTheirChips(spooled)) {
      return false; // The path of a quiet chip's table would have given its chip too.
    } else if (seal.isEmpty()
        ? spooled.spansFiles || (chipTables.areItsOwn(spooled) && names.mayBeAPart(step))
        : seal.get().equals(FileNames.sealOf(file)) && names.countsParts(spooled)) {
      return false;
    }
    return hasATableForEachChip(spooled, camera)
        || (chipsWithItsSiblings(spooled).isEmpty()
            && (hasAPrecedent(spooled, working) || hasItsOwnCoverage(spooled, camera)));
  }

  /** The same evidence where the camera is unknown, so that any several chips will do. */
  boolean isShownToBeNoChip(SpooledExposure spooled) {
    BitSet camera = new BitSet();
    return hasAPrecedent(spooled, camera) || hasItsOwnCoverage(spooled, camera);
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
    return chipTables.areItsOwn(spooled)
        && Stream.of(precedents.of(layout), provenance.precedents().of(layout))
            .anyMatch(chips -> !chips.isEmpty() && lacked(chips, camera) == 0);
  }

  /** A table may not say which chip it is of, but those of a file or a seal can be counted. */
  private boolean hasATableForEachChip(SpooledExposure spooled, BitSet camera) {
    List<Source> tables = staged.tablesOf(spooled);
    Set<String> forms = formsOf(spooled);
    if (forms.stream().anyMatch(form -> mostTablesWith(form) > camera.cardinality())) {
      return false;
    } else if (!spooled.spansFiles && tables.stream().noneMatch(Source::namesItsChip)) {
      return chipTables.countInItsOwnFile(spooled) == camera.cardinality();
    }
    List<Source> withRows =
        tables.stream().filter(it -> it.chips().intersects(spooled.chips)).toList();
    List<Source> quiet =
        sealOfItsOwn(spooled).map(emptyTablesInSeal::get).orElse(List.of()).stream()
            .filter(it -> forms.size() > 1 || forms.contains(formOf(spooled, it.file())))
            .toList();
    return mayBeOneChip(spooled)
        && !(spooled.spansFiles && arePathsOfTheirChips(spooled))
        && withRows.size() == spooled.chips.cardinality()
        && quiet.size() == lacked(spooled.chips, camera)
        && !new QuietTables(withRows, quiet, camera).mayBeOfOthers();
  }

  private int mostTablesWith(String form) {
    return Math.max(precedents.mostTablesWith(form), provenance.precedents().mostTablesWith(form));
  }

  private boolean arePathsOfTheirChips(SpooledExposure spooled) {
    return staged.tablesOf(spooled).stream()
        .filter(it -> !it.chips().isEmpty())
        .allMatch(
            table ->
                Stream.of(table.file(), FileNames.folderOf(table.file()))
                    .anyMatch(
                        path -> ChipCensus.setOf(FileNames.chip(path)).equals(table.chips())));
  }

  /** The chips of exposures that had a table named like its only one beside others. */
  BitSet chipsWithItsSiblings(SpooledExposure spooled) {
    String form = formOf(spooled, staged.firstSource(spooled).file());
    BitSet chips = new BitSet();
    if (layoutOf(spooled).equals(WidestTables.layoutOf(List.of(form)))) {
      chips.or(precedents.amongSeveral(form));
      chips.or(provenance.precedents().amongSeveral(form));
    }
    return chips;
  }

  /** An exposure has one coverage, so the file that the writer gives it to is the exposure. */
  private boolean hasItsOwnCoverage(SpooledExposure spooled, BitSet camera) {
    Path file = staged.firstSource(spooled).file();
    return !spooled.spansFiles
        && !isDividedByChip(spooled)
        && !FileNames.namesAChip(file)
        && !FileNames.isRaft(FileNames.raftOrFile(file))
        && coversTheCamera(spooled, camera)
        && spooled.coverageFiles.stream()
            .map(FileNames::stem)
            .anyMatch(FileNames.stem(file)::equals);
  }

  /** A coverage leaves out the chips that failed, which may be a tenth. */
  private static boolean coversTheCamera(SpooledExposure spooled, BitSet camera) {
    return spooled.limiting.cardinality() > 1
        && lacked(spooled.limiting, camera) <= camera.cardinality() / 10;
  }

  private Optional<Path> sealOfItsOwn(SpooledExposure spooled) {
    return provenance
        .sealOfAll(staged.filesOf(spooled))
        .filter(seal -> exposuresInSeal.getOrDefault(seal, 0) == 1);
  }

  private String layoutOf(SpooledExposure spooled) {
    List<Path> files =
        new ArrayList<>(staged.tablesOf(spooled).stream().map(Source::file).toList());
    sealOfItsOwn(spooled).map(emptyInSeal::get).orElse(List.of()).stream()
        .filter(empty -> !files.contains(empty))
        .forEach(files::add);
    return WidestTables.layoutOf(files.stream().map(file -> formOf(spooled, file)).toList());
  }

  private Set<String> formsOf(SpooledExposure spooled) {
    return staged.filesOf(spooled).stream().map(it -> formOf(spooled, it)).collect(toSet());
  }

  /** The writer's part of a path, without the numbers and the band. */
  private String formOf(SpooledExposure spooled, Path file) {
    Path root = FileNames.folderOf(file);
    while (root.getParent() != null && !provenance.roots().contains(root)) {
      root = FileNames.folderOf(root);
    }
    return withoutBand(spooled, root.relativize(FileNames.absolute(file)).toString())
        .replaceAll("[0-9]+", "0");
  }

  static String withoutBand(SpooledExposure spooled, String name) {
    return name.replaceAll("(?i)[-_.]" + spooled.stamp.band().letter() + "(?=[-_./]|$)", "");
  }

  private static int lacked(BitSet chips, BitSet camera) {
    return (int) camera.stream().filter(chip -> !chips.get(chip)).count();
  }
}
