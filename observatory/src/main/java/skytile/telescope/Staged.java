package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import skytile.export.ExportedGaps;
import skytile.exposure.Assembly;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.Detection;
import skytile.exposure.Exposure;
import skytile.exposure.GivenCoverage;
import skytile.exposure.Heading;
import skytile.exposure.Ids;
import skytile.exposure.RowBatch;
import skytile.table.Mapping;
import skytile.table.SurveyUnits;
import skytile.table.UnitsHistory;
import skytile.telescope.FileReading.Source;
import skytile.world.BadInput;

/**
 * The exposures in some files, every row read and checked, so that a mistake anywhere is found
 * before anything is sent. The files are not needed again.
 */
final class Staged implements Closeable {
  private final Spool spool;
  private final Parcel parcel;
  private final FileReading reading;
  private final Skipped skipped = new Skipped();
  private final Mapping mapping;
  private final EarlierUnits earlierUnits;

  private Staged(
      Spool spool, Parcel parcel, IngestSettings settings, Map<Object, List<Column>> columns) {
    this.spool = spool;
    mapping = settings.mapping();
    this.parcel = parcel;
    earlierUnits =
        new EarlierUnits((earlier, some) -> read(parcelOf(some), settings.with(earlier), columns));
    reading = new FileReading(spool, settings, columns, skipped);
  }

  /** Reads all under the columns that the settings have. */
  static Staged read(Parcel parcel, IngestSettings settings) throws IOException {
    return read(parcel, settings, Map.of());
  }

  /** The columns are as for {@link FileReading}. */
  static Staged read(Parcel parcel, IngestSettings settings, Map<Object, List<Column>> columns)
      throws IOException {
    parcel.manifests().forEach(ExposureManifest::checkFilesAreThere);
    Spool spool = new Spool();
    try {
      Staged staged = new Staged(spool, parcel, settings, columns);
      staged.readFiles(parcel);
      spool.endAppending();
      ManifestGroups.join(parcel.manifests(), staged.reading);
      staged.checkHasExposures();
      staged.countChips(parcel, settings.has(IngestSettings.Option.WHOLE));
      for (SpooledExposure spooled : staged.groups()) {
        CheckedExposure checked = staged.check(spooled, 1);
        spooled.misfit = checked.misfit();
        Exposure exposure =
            settings.has(IngestSettings.Option.SKIP_BAD_ROWS)
                ? checked.exposure()
                : checked.whole();
        spooled.detections = exposure.size();
        Arrays.stream(exposure.keys()).map(Ids::chipOf).forEach(spooled.chips::set);
        spooled.present.or(spooled.chips);
        staged.skipped.add(checked);
      }
      ManifestGroups.checkNoTableIsUnread(staged.reading);
      return staged;
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  /** Rows without a source are numbered in this order, so it must not depend on a manifest's. */
  private void readFiles(Parcel parcel) throws IOException {
    for (ExposureManifest manifest : parcel.manifests()) {
      for (Path file : FileNames.inOrder(manifest.hashes().keySet())) {
        reading.read(file, manifest);
      }
    }
    for (Path file : parcel.loose()) {
      if (!FileNames.isMissingChip(file)) {
        reading.read(file);
      }
    }
  }

  private void checkHasExposures() {
    if (!reading.groups.isEmpty()) {
      return;
    } else if (reading.sources.isEmpty()) {
      throw new BadInput(
          sources().getFirst().name()
              + " is coverage, and no table of its exposure's detections is with it");
    }
    throw new BadInput(
        reading.sources.getFirst().name()
            + (reading.withStrayRows.isEmpty()
                ? " has no rows to say which exposure it is of"
                : " has no valid rows")
            + "; for an exposure with none, give --mjd and --band");
  }

  /** A chip whose detections may not all be here gives no limits. */
  private void countChips(Parcel parcel, boolean isSaidToBeWhole) throws IOException {
    reading.coverage.assign(groups(), spooled -> firstSource(spooled).file());
    BitSet ownerless = (BitSet) reading.withStrayRows.clone();
    groups().forEach(spooled -> spooled.tables.forEach(ownerless::clear));
    ChipTables chipTables = new ChipTables(reading);
    reading.empty.stream().forEach(table -> chipTables.placeQuietTable(table, isSaidToBeWhole));
    parcel.loose().stream().filter(FileNames::isMissingChip).forEach(chipTables::placeMark);
    ExportedGaps exported = new ExportedGaps();
    for (SpooledExposure spooled : groups()) {
      exported.of(firstSource(spooled).file(), spooled.stamp.id()).forEach(spooled.uncovered::set);
      chipTables.count(spooled);
      if (spooled.manifests.isEmpty() && !isSaidToBeWhole) {
        spooled.doubt = chipTables.doubt(spooled);
      }
      if (!ownerless.isEmpty() || spooled.tables.stream().anyMatch(reading.withStrayRows::get)) {
        spooled.uncovered.set(0, Ids.MAX_CHIP + 1);
      }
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

  /** A line for each distinct set of columns that are not read, and one for any other files. */
  List<String> leftOut() {
    Set<List<String>> seen = new HashSet<>();
    return Stream.concat(
            sources().stream()
                .filter(table -> !table.leftOut().isEmpty() && seen.add(table.leftOut()))
                .map(
                    table ->
                        "leaving out the columns %s, as in %s"
                            .formatted(String.join(", ", table.leftOut()), table.name())),
            reading.unread.stream()
                .limit(1)
                .map(it -> "leaving out listed files that hold no table, as in " + it.file()))
        .toList();
  }

  /** The file by which people know an exposure: its first manifest, or else its first table. */
  Path fileOf(SpooledExposure spooled) {
    return spooled.manifests.isEmpty()
        ? firstSource(spooled).file()
        : spooled.manifests.getFirst().file();
  }

  /** Its files, but for those that only other exposures than these have. */
  Parcel parcelOf(List<SpooledExposure> some) {
    if (some.size() == reading.groups.size()) {
      return parcel;
    }
    Set<Path> ofOthers = new HashSet<>();
    groups().stream().flatMap(this::filesOf).forEach(ofOthers::add);
    some.stream().flatMap(this::filesOf).forEach(ofOthers::remove);
    return new Parcel(
        parcel.loose().stream().filter(it -> !ofOthers.contains(it)).toList(),
        some.stream().flatMap(it -> it.manifests.stream()).toList());
  }

  private Stream<Path> filesOf(SpooledExposure spooled) {
    return Stream.concat(
        spooled.tables.stream().map(it -> reading.sources.get(it).file()),
        reading.coverage.filesOf(spooled));
  }

  /** The folders that hold an exposure in several files. */
  Set<Path> foldersOfParts() {
    return groups().stream()
        .filter(spooled -> spooled.tables.size() > 1)
        .map(spooled -> FileNames.folderOf(firstSource(spooled).file()))
        .collect(Collectors.toSet());
  }

  private Source firstSource(SpooledExposure spooled) {
    return reading.sources.get(spooled.tables.first());
  }

  /**
   * Reads a saved exposure under the survey's next earlier units. Returns false if none is left.
   */
  boolean tryEarlierUnits(SpooledExposure spooled, UnitsHistory units) throws IOException {
    return earlierUnits.tryNext(spooled, groups(), units.earlierMappings(mapping));
  }

  /** The survey's units that the files were read under. */
  SurveyUnits units() {
    return mapping.surveyUnits();
  }

  /** Those that an exposure is read under by now. */
  SurveyUnits unitsOf(SpooledExposure spooled) {
    return readingOf(spooled).staged().units();
  }

  /** Reads a saved exposure under these units from now on. Returns false if it cannot be. */
  boolean readUnder(SpooledExposure spooled, SurveyUnits units) throws IOException {
    earlierUnits.forget(spooled);
    return units.equals(units())
        || earlierUnits.choose(spooled, groups(), mapping.ignoringRemarks().with(units));
  }

  private EarlierUnits.Twin readingOf(SpooledExposure spooled) {
    return earlierUnits.twinOf(spooled).orElse(new EarlierUnits.Twin(this, spooled));
  }

  Exposure exposure(SpooledExposure spooled, long id) {
    EarlierUnits.Twin read = readingOf(spooled);
    Exposure exposure = read.staged().asRead(read.group(), id);
    return spooled.savedCoverage.map(exposure::with).orElse(exposure);
  }

  /** What its files say of its coverage, and which of its chips may have lost a row. */
  GivenCoverage givenCoverage(SpooledExposure spooled) {
    EarlierUnits.Twin read = readingOf(spooled);
    return read.staged().check(read.group(), 1).givenCoverage();
  }

  /** For each of its tables of coverage, the chips that it has. */
  List<BitSet> chipsOfCoverages(SpooledExposure spooled) {
    return reading.coverage.chipsOfEach(spooled);
  }

  private Exposure asRead(SpooledExposure spooled, long id) {
    CheckedExposure checked = check(spooled, id);
    Exposure exposure = checked.exposure();
    return switch (spooled.limits) {
      case AS_TODAY -> exposure;
      case OF_CHIPS_WITH_ROWS ->
          exposure.with(exposure.coverage().without(chip -> !spooled.chips.get(chip)));
      case AS_IN_VERSION_2 -> exposure.with(checked.version2Coverage());
      case NONE -> exposure.with(Coverage.NONE);
    };
  }

  private CheckedExposure check(SpooledExposure spooled, long id) {
    long[] entries = spool.indexes(spooled.rows);
    List<RowBatch> batches = new ArrayList<>();
    Map<Detection, String> firstRows = new HashMap<>();
    for (int from = 0; from < entries.length; ) {
      Spool.Entry first = spool.get(entries[from]);
      Source source = reading.sources.get(first.table());
      checkNoCopy(first, source, firstRows);
      batches.add(new RowBatch(source.name(), 1));
      from = fill(batches.getLast(), spooled, entries, from);
    }
    try {
      return Assembly.of(
          new Heading(id, spooled.stamp.mjd(), spooled.stamp.band(), spooled.missingChips),
          batches,
          reading.coverage.rowsOf(spooled));
    } catch (BadInput e) {
      String name = firstSource(spooled).name();
      throw new BadInput(name + ": " + spooled.stamp + ": " + e.getMessage());
    }
  }

  /** Adds the entries, from the given one on, that come from one table. Returns the next. */
  private int fill(RowBatch batch, SpooledExposure spooled, long[] entries, int from) {
    int table = spool.get(entries[from]).table();
    Source source = reading.sources.get(table);
    OptionalInt fileChip =
        spooled.hasChipsInNames && !source.statesChips()
            ? FileNames.chip(source.file())
            : OptionalInt.empty();
    for (int at = from; at < entries.length; at++) {
      Spool.Entry entry = spool.get(entries[at]);
      if (entry.table() != table) {
        return at;
      }
      Detection row = entry.detection().onChip(fileChip.orElse(entry.detection().chip()));
      if (spooled.lateChips.contains(row.chip() == RowBatch.UNSTATED_CHIP ? 0 : row.chip())) {
        continue;
      }
      if (entry.bad()) {
        BadRow fault = reading.faults.getOrDefault(entry, new BadRow("", 0, 0, "", "a bad value"));
        batch.reject(entry.row(), entry.line(), row.chip(), fault.column(), fault.problem());
      } else {
        batch.add(entry.row(), entry.line(), row);
      }
    }
    return entries.length;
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
    IOUtils.close(earlierUnits, spool);
  }
}
