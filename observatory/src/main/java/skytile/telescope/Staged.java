package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Assembly;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.Detection;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.RowBatch;
import skytile.telescope.FileReading.Source;
import skytile.world.BadInput;

/**
 * The exposures in some files, every row read and checked, so that a mistake anywhere is found
 * before anything is sent. The files are not needed again.
 */
final class Staged implements Closeable {
  /** The files are sound, and hold no exposure. */
  static final class NoRows extends BadInput {
    NoRows(String message) {
      super(message);
    }
  }

  private final Spool spool;
  private final FileReading reading;
  private final Skipped skipped = new Skipped();

  private Staged(Spool spool, IngestSettings settings, Map<Object, List<Column>> columns) {
    this.spool = spool;
    reading = new FileReading(spool, settings, columns, skipped);
  }

  /** Reads all under the columns that the settings have. */
  static Staged read(Parcel parcel, IngestSettings settings, IngestOutput output)
      throws IOException {
    Staged staged = read(parcel, settings, settings.expectsChips(), Map.of());
    staged.reportSkipped(output);
    return staged;
  }

  /**
   * Reads in silence.
   *
   * @param expectsChips whether a number in a file's name is likely to be its chip
   * @param columns as for {@link FileReading}
   */
  static Staged read(
      Parcel parcel,
      IngestSettings settings,
      boolean expectsChips,
      Map<Object, List<Column>> columns)
      throws IOException {
    List<Path> files = parcel.files();
    Spool spool = new Spool();
    try {
      Staged staged = new Staged(spool, settings, columns);
      Map<Path, String> unchecked = new HashMap<>(parcel.hashes());
      for (Path file : files.stream().filter(each -> !FileNames.isMissingChip(each)).toList()) {
        String hash = parcel.hashes().get(FileNames.absolute(file));
        if (hash == null) {
          staged.reading.read(file);
        } else {
          staged.reading.read(file, hash);
          unchecked.remove(FileNames.absolute(file));
        }
      }
      for (Map.Entry<Path, String> other : unchecked.entrySet()) {
        Seal.copy(other.getKey(), other.getValue(), OutputStream.nullOutputStream());
      }
      spool.endAppending();
      staged.groups().forEach(spooled -> spooled.missingChips = parcel.missingChips());
      staged.checkNoRowsOn(parcel.missingChips());
      staged.findChipFiles(expectsChips);
      staged.assignCoverage(files.stream().filter(FileNames::isMissingChip).toList());
      for (SpooledExposure spooled : staged.groups()) {
        CheckedExposure checked = staged.check(spooled, 1, false);
        spooled.misfit = checked.misfit();
        Exposure exposure = settings.skipBadRows() ? checked.exposure() : checked.whole();
        spooled.detections = exposure.size();
        Arrays.stream(exposure.keys()).map(Ids::chipOf).forEach(spooled.chips::set);
        exposure.coverage().chips().forEach(chip -> spooled.limiting.set(chip.chip()));
        staged.skipped.add(checked);
      }
      return staged;
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  void reportSkipped(IngestOutput output) {
    skipped.report(output);
  }

  List<SpooledExposure> groups() {
    return List.copyOf(reading.groups.values());
  }

  List<Source> sources() {
    return Stream.concat(reading.sources.stream(), reading.coverage.tables().stream()).toList();
  }

  /** A line for each distinct set of columns that are not read. */
  List<String> leftOut() {
    Set<List<String>> seen = new HashSet<>();
    return sources().stream()
        .filter(table -> !table.leftOut().isEmpty() && seen.add(table.leftOut()))
        .map(
            table ->
                "leaving out the columns %s, as in %s"
                    .formatted(String.join(", ", table.leftOut()), table.name()))
        .toList();
  }

  boolean hasCoverage() {
    return !reading.coverage.tables().isEmpty();
  }

  ChipTables chipTables() {
    return new ChipTables(reading);
  }

  List<Path> emptyFiles() {
    return reading.emptyFiles;
  }

  Source firstSource(SpooledExposure spooled) {
    return reading.sources.get(spooled.tables.first());
  }

  List<Source> tablesOf(SpooledExposure spooled) {
    return spooled.tables.stream().map(reading.sources::get).toList();
  }

  /** Those with no rows, by the exposure that they say they are of, if they do. */
  Map<Optional<SpooledExposure>, List<Source>> emptyTables() {
    return reading.emptyTables.entrySet().stream()
        .collect(
            Collectors.groupingBy(
                Map.Entry::getValue,
                Collectors.mapping(it -> reading.sources.get(it.getKey()), Collectors.toList())));
  }

  List<Path> filesOf(SpooledExposure spooled) {
    return spooled.tables.stream()
        .map(table -> reading.sources.get(table).file())
        .distinct()
        .toList();
  }

  /** The chips that have rows in several of its files, with those. */
  Map<Integer, List<Path>> dividedChips(SpooledExposure spooled) {
    Map<Integer, List<Path>> filesByChip = new TreeMap<>();
    for (Source table : tablesOf(spooled)) {
      for (int chip : table.chips().stream().toArray()) {
        List<Path> files = filesByChip.computeIfAbsent(chip, _ -> new ArrayList<>());
        if (files.isEmpty() || !files.getLast().equals(table.file())) {
          files.add(table.file());
        }
      }
    }
    filesByChip.values().removeIf(files -> files.size() == 1);
    return filesByChip;
  }

  Exposure exposure(SpooledExposure spooled, long id) {
    return check(spooled, id, false).exposure();
  }

  /** What version 2 saved of the same files. It differs at most in its coverage. */
  Exposure asInVersion2(SpooledExposure spooled, long id) {
    CheckedExposure checked = check(spooled, id, true);
    return checked.exposure().with(checked.version2Coverage());
  }

  private void checkNoRowsOn(List<Integer> givenUp) {
    for (Source table : reading.sources) {
      for (int chip : givenUp) {
        if (table.namesItsChip() && table.chips().get(chip)) {
          throw new BadInput(
              "--chip-deadline needs a file for each chip of one exposure, named for that chip, and %s holds chip %s"
                  .formatted(table.file(), chip));
        }
      }
    }
  }

  /**
   * A chip with no detections says nothing of its exposure, but belongs to its folder's only one.
   */
  private void findChipFiles(boolean expectsChips) {
    if (sources().isEmpty()) {
      throw new NoRows("its tables are gone");
    } else if (reading.sources.isEmpty()) {
      throw new NoRows(
          reading.coverage.tables().getFirst().name()
              + " is coverage, and no table of its exposure's detections is with it");
    } else if (reading.groups.isEmpty()) {
      throw new NoRows(
          reading.sources.getFirst().name()
              + (reading.withStrayRows.isEmpty()
                  ? " has no rows to say which exposure it is of. A quiet chip's table needs the"
                      + " other chips' with it, in one subfolder"
                  : " has no valid rows")
              + "; for an exposure with none, give --mjd and --band");
    }
    Map<Path, List<Path>> emptyIn =
        emptyFiles().stream().collect(Collectors.groupingBy(FileNames::folderOf));
    Map<Path, Long> exposuresIn =
        groups().stream()
            .map(spooled -> FileNames.folderOf(firstSource(spooled).file()))
            .collect(Collectors.groupingBy(folder -> folder, Collectors.counting()));
    for (SpooledExposure spooled : groups()) {
      Path file = firstSource(spooled).file();
      spooled.spansFiles =
          !file.equals(reading.sources.get(spooled.tables.last()).file())
              || !spooled.missingChips.isEmpty()
              || (exposuresIn.getOrDefault(FileNames.folderOf(file), 0L) == 1
                  && emptyIn.getOrDefault(FileNames.folderOf(file), List.of()).stream()
                      .anyMatch(empty -> isOtherChip(spooled, empty, expectsChips)));
    }
  }

  /** Whether an empty file is another chip of this exposure, and not another, cloudy exposure. */
  private boolean isOtherChip(SpooledExposure spooled, Path empty, boolean expectsChips) {
    Source source = firstSource(spooled);
    Path file = source.file();
    String name = FileNames.nameOf(file);
    List<MatchResult> counters = Counters.in(name);
    OptionalInt number = FileNames.chip(file);
    if (empty.equals(file)) {
      return false;
    } else if (counters.size() > 1
        || !name.equals(FileNames.withoutChip(name))
        || emptyFiles().contains(file)) {
      return true;
    } else if (!FileNames.apartFromChip(file).equals(FileNames.apartFromChip(empty))
        || counters.isEmpty()
        || number.isEmpty()) {
      return expectsChips;
    } else if (name.matches("[0-9]+\\.[^0-9]*") || isInItsOwnFolder(spooled, file)) {
      return true;
    } else if (expectsChips || number.getAsInt() == spooled.stamp.id()) {
      return expectsChips;
    }
    BadInput.require(
        source.namesItsChip(),
        "%s may be a whole exposure or, with the empty %s, its chip %s; leave the empty file out, or give --chips"
            .formatted(file, FileNames.nameOf(empty), number.getAsInt()));
    return true;
  }

  static boolean isInItsOwnFolder(SpooledExposure spooled, Path file) {
    return FileNames.nameOf(FileNames.folderOf(file))
        .matches("[^0-9]*0*" + spooled.stamp.id() + "[^0-9]*");
  }

  /** A chip whose detections may not all be here gives no limits. */
  private void assignCoverage(List<Path> marks) {
    reading.coverage.assign(groups(), spooled -> firstSource(spooled).file());
    Map<String, BitSet> missing = new HashMap<>();
    for (Path mark : marks) {
      FileNames.chip(mark)
          .ifPresent(missing.computeIfAbsent(FileNames.setOf(mark), _ -> new BitSet())::set);
    }
    ChipTables chipTables = chipTables();
    ChipCensus census = new ChipCensus(this, marks, groups().size() == 1);
    BitSet ownerless = (BitSet) reading.withStrayRows.clone();
    groups().forEach(spooled -> spooled.tables.forEach(ownerless::clear));
    for (SpooledExposure spooled : groups()) {
      String set = FileNames.setOf(firstSource(spooled).file());
      if (!spooled.coverage.isEmpty()) {
        spooled.chipTablesInVersion4 = chipTables.of(spooled);
        spooled.chipTables = chipTables.withThoseInOwnFolders(spooled);
        spooled.marked.or(marks.isEmpty() ? new BitSet() : census.of(spooled).marked());
      }
      spooled.uncovered.or(missing.getOrDefault(set, new BitSet()));
      if (!ownerless.isEmpty() || spooled.tables.stream().anyMatch(reading.withStrayRows::get)) {
        spooled.uncovered.set(0, Ids.MAX_CHIP + 1);
      }
    }
  }

  private CheckedExposure check(SpooledExposure spooled, long id, boolean asInVersion2) {
    long[] entries = spool.indexes(spooled.rows);
    List<RowBatch> batches = new ArrayList<>();
    Map<Detection, String> firstRows = new HashMap<>();
    checkOneFileAChip(spooled);
    for (int from = 0; from < entries.length; from += batches.getLast().size()) {
      batches.add(batch(spooled, entries, from, firstRows));
    }
    try {
      return Assembly.of(
          new Heading(id, spooled.stamp.mjd(), spooled.stamp.band(), spooled.missingChips),
          batches,
          reading.coverage.rowsOf(spooled, asInVersion2));
    } catch (BadInput e) {
      String name = firstSource(spooled).name();
      throw new BadInput(name + ": " + spooled.stamp + ": " + e.getMessage());
    }
  }

  /** The run of entries, from the given one on, that come from one table. */
  private RowBatch batch(
      SpooledExposure spooled, long[] entries, int from, Map<Detection, String> firstRows) {
    Spool.Entry first = spool.get(entries[from]);
    Source source = reading.sources.get(first.table());
    checkNoCopy(first, source, firstRows);
    OptionalInt fileChip = chipByName(spooled, source);
    RowBatch batch = new RowBatch(source.name(), 1);
    for (int at = from; at < entries.length; at++) {
      Spool.Entry entry = spool.get(entries[at]);
      if (entry.table() != first.table()) {
        break;
      }
      Detection row = entry.detection().onChip(fileChip.orElse(entry.detection().chip()));
      if (entry.bad()) {
        BadRow fault = reading.faults.getOrDefault(entry, new BadRow("", 0, 0, "", "a bad value"));
        batch.reject(entry.row(), entry.line(), row.chip(), fault.column(), fault.problem());
      } else {
        batch.add(entry.row(), entry.line(), row);
      }
    }
    return batch;
  }

  private static OptionalInt chipByName(SpooledExposure spooled, Source source) {
    return spooled.spansFiles && !source.namesItsChip()
        ? FileNames.chip(source.file())
        : OptionalInt.empty();
  }

  /** A number that two files of an exposure share, as a visit's or a version's, is no chip. */
  private void checkOneFileAChip(SpooledExposure spooled) {
    Map<Integer, Path> files = new HashMap<>();
    for (Source source : spooled.tables.stream().map(reading.sources::get).toList()) {
      OptionalInt chip = chipByName(spooled, source);
      Path other = chip.isEmpty() ? null : files.put(chip.getAsInt(), source.file());
      if (other != null && !other.equals(source.file())) {
        throw new BadInput(
            "%s and %s would both be chip %s, the last number in their names; name each file's chip, as in chip3.csv, or add a chip column"
                .formatted(other, source.file(), chip.getAsInt()));
      }
    }
  }

  /** Rows without sources would be numbered on, and so a table and its copy would both be saved. */
  private static void checkNoCopy(Spool.Entry first, Source source, Map<Detection, String> seen) {
    String twin =
        first.bad() || first.detection().source() != RowBatch.NO_SOURCE
            ? null
            : seen.put(first.detection(), source.name());
    if (twin != null) {
      throw new BadInput(
          "%s and %s begin with the same detection; if one is a copy, leave it out, and if not, add a chip column"
              .formatted(twin, source.name()));
    }
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
