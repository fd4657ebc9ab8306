package skytile.telescope;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.Detection;
import skytile.table.Binding;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.TimeScale;
import skytile.table.input.CoverageReader;
import skytile.table.input.DetectionReader;
import skytile.table.input.TableFile;
import skytile.world.BadInput;

/** One pass over files, which sorts their rows into exposures in the {@link Spool}. */
final class FileReading {
  /**
   * A table that was read.
   *
   * @param leftOut the columns that are not read
   * @param isOfOneChip whether a keyword, its path or its manifest gives the chip of all its rows
   * @param chips those that it states: one for the whole table, or those of its rows
   */
  record Source(
      String name,
      Path file,
      Optional<ExposureManifest> manifest,
      String columns,
      List<String> leftOut,
      boolean statesChips,
      boolean isOfOneChip,
      BitSet chips) {
    static Source of(String name, Path file, Optional<ExposureManifest> manifest, Binding binding) {
      return new Source(
          name,
          file,
          manifest,
          binding.describe(),
          binding.leftOut(),
          binding.has(Field.CHIP),
          binding.isConstant(Field.CHIP),
          new BitSet());
    }
  }

  final List<Source> sources = new ArrayList<>();

  /** The tables without rows. */
  final BitSet empty = new BitSet();

  /** By {@link SpooledExposure#keyOf}. */
  final Map<Object, SpooledExposure> groups = new LinkedHashMap<>();

  /** The first bad rows that belong to an exposure, by their entries. */
  final Map<Spool.Entry, BadRow> faults = new HashMap<>();

  final CoverageFiles coverage;

  /** The tables in which a row was skipped whose exposure is unknown. */
  final BitSet withStrayRows = new BitSet();

  /** A listed file that holds no table, such as a log. */
  record Unread(Path file, ExposureManifest manifest, String reason) {}

  final List<Unread> unread = new ArrayList<>();

  /** That of the times in manifests. */
  final TimeScale manifestScale;

  private final Spool spool;
  private final IngestSettings settings;
  private final Map<Object, List<Column>> columns;
  private final Skipped skipped;
  private EarlierReadings earlier = EarlierReadings.NONE;

  /** The file or table that a fault would be in. */
  private String reading = "";

  private boolean hasFoundATable;

  /** An exposure whose key has no columns is read under all that the settings have. */
  FileReading(
      Spool spool, IngestSettings settings, Map<Object, List<Column>> columns, Skipped skipped) {
    this.columns = columns;
    this.spool = spool;
    this.settings = settings;
    this.skipped = skipped;
    manifestScale = settings.mapping().timeScale();
    coverage = new CoverageFiles(spool, settings, skipped);
  }

  void read(Path file) throws IOException {
    try {
      TableFile.read(file, settings.mapping(), reader(file, Optional.empty()));
    } catch (BadInput e) {
      throw new BadInput(reading + ": " + e.getMessage());
    }
  }

  /**
   * Reads a private copy that has the manifest's hash, so that the bytes that are parsed are those.
   * A file that is not named as a table is read all the same if it holds one.
   */
  void read(Path file, ExposureManifest manifest) throws IOException {
    String hash = manifest.hashes().getOrDefault(file, "");
    if (FileNames.isMissingChip(file) || FileNames.isManifest(file) || FileNames.isSkipped(file)) {
      FileHashes.copy(file, hash, OutputStream.nullOutputStream());
      return;
    }
    try {
      TableFile.readCopy(
          out -> FileHashes.copy(file, hash, out),
          file.toString(),
          settings.mapping(),
          reader(file, Optional.of(manifest)));
    } catch (FileHashes.Mismatch e) {
      throw e;
    } catch (BadInput e) {
      if (hasFoundATable || FileNames.isTable(file)) {
        throw new BadInput(reading + ": " + e.getMessage());
      }
      BadInput.require(
          !FileNames.isPackedTable(file),
          file + " is packed, but only gzip is read; unpack it, and seal it anew");
      unread.add(new Unread(file, manifest, reading + ": " + e.getMessage()));
    }
  }

  private BiConsumer<String, Table> reader(Path file, Optional<ExposureManifest> manifest) {
    reading = file.toString();
    hasFoundATable = false;
    return (name, table) -> {
      reading = name;
      if (CoverageReader.isCoverage(table, settings.mapping())) {
        hasFoundATable = true;
        coverage.read(file, manifest, name, table);
      } else {
        hasFoundATable |= DetectionReader.hasPositions(table, settings.mapping());
        read(file, manifest, name, table);
      }
    };
  }

  private void read(Path file, Optional<ExposureManifest> manifest, String name, Table table) {
    Map<Field, String> values = FileNames.values(file);
    Binding own = Binding.ofFile(table, settings.mapping(), values);
    earlier = EarlierReadings.of(own, values);
    // A manifest's line fills in what the table lacks, and is otherwise held against it.
    Map<Field, String> stated =
        manifest.map(it -> it.values(manifestScale)).orElseGet(HashMap::new);
    stated.keySet().removeIf(own::has);
    values.putAll(stated);
    Binding binding = stated.isEmpty() ? own : Binding.ofFile(table, settings.mapping(), values);
    sources.add(Source.of(name, file, manifest, binding));
    DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
    Row cursor = binding.newRow();
    table.scan(
        cursor,
        row -> {
          if (row.number() == 1) {
            binding.checkStamped();
          }
          add(row, reader);
        });
    if (binding.isConstant(Field.CHIP)) {
      reader.tableChip(cursor).ifPresent(sources.getLast().chips()::set);
    }
    if (cursor.number() == 0) {
      empty.set(sources.size() - 1);
      if (binding.isStampedAsAWhole()) {
        groupOf(reader.stamp(cursor)).tables.add(sources.size() - 1);
      }
    }
  }

  private void add(Row row, DetectionReader reader) {
    ExposureStamp stamp;
    try {
      stamp = reader.stamp(row);
    } catch (BadInput e) {
      skipped.add(fault(row, reader, e));
      withStrayRows.set(sources.size() - 1);
      return;
    }
    SpooledExposure spooled;
    try {
      spooled = groupOf(stamp);
    } catch (BadInput e) {
      throw new BadInput(row.fault("", "", String.valueOf(e.getMessage())).message());
    }
    Detection detection;
    try {
      detection = reader.read(row, spooled.columns);
    } catch (BadInput e) {
      BadRow fault = fault(row, reader, e);
      Spool.Entry entry =
          append(spooled, row, true, new Detection(reader.failedChip(), 0, 0, 0, 0, 0, 0));
      if (faults.size() < CheckedExposure.MAX_LISTED) {
        faults.put(entry, fault);
      }
      return;
    }
    append(spooled, row, false, detection);
  }

  /** Describes a bad row that is to be skipped, and throws if none may be. */
  private BadRow fault(Row row, DetectionReader reader, BadInput cause) {
    String problem = String.valueOf(cause.getMessage());
    if (!settings.has(IngestSettings.Option.SKIP_BAD_ROWS)) {
      throw new BadInput(row.fault("", reader.failedColumn(), problem).message());
    }
    return row.fault(sources.getLast().name(), reader.failedColumn(), problem);
  }

  /** The exposure of a row of the current table. Throws if the row contradicts that. */
  private SpooledExposure groupOf(ExposureStamp own) {
    Optional<ExposureManifest> manifest = sources.getLast().manifest();
    ExposureStamp stamp = manifest.isPresent() ? manifest.get().stampOf(own, manifestScale) : own;
    SpooledExposure spooled = groupOf(stamp, sources.size() - 1);
    if (!spooled.admit(stamp, own.id())) {
      ExposureStamp first =
          new ExposureStamp(spooled.ownId, spooled.stamp.mjd(), spooled.stamp.band());
      throw new BadInput(
          "it is of %s, but an earlier row is of %s%s"
              .formatted(
                  own, first, manifest.isPresent() ? "; a manifest is of one exposure" : ""));
    }
    return spooled;
  }

  /** Begins the exposure with this table, unless it has begun. */
  SpooledExposure groupOf(ExposureStamp stamp, int table) {
    return groups.computeIfAbsent(
        SpooledExposure.keyOf(stamp),
        key -> {
          SpooledExposure spooled = new SpooledExposure(stamp, table, earlier);
          spooled.columns = columns.getOrDefault(key, settings.mapping().declared());
          return spooled;
        });
  }

  private Spool.Entry append(SpooledExposure spooled, Row row, boolean bad, Detection detection) {
    int table = sources.size() - 1;
    int number = Math.toIntExact(row.number());
    int line = Math.toIntExact(row.line());
    Spool.Entry entry = new Spool.Entry(table, number, line, bad, detection);
    spooled.add(entry, spool);
    if (detection.chip() >= 0) {
      sources.getLast().chips().set(detection.chip());
    }
    return entry;
  }
}
