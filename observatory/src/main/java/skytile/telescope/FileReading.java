package skytile.telescope;

import java.io.IOException;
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
import org.apache.commons.io.function.IOConsumer;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Column;
import skytile.exposure.Detection;
import skytile.table.Binding;
import skytile.table.CoverageReader;
import skytile.table.DetectionReader;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.TableFile;
import skytile.world.BadInput;

/** One pass over files, which sorts their rows into exposures in the {@link Spool}. */
final class FileReading {
  /**
   * A table that was read.
   *
   * @param leftOut the columns that are not read
   * @param chips those that it states: one for the whole table, or those of its rows
   */
  record Source(
      String name,
      Path file,
      String columns,
      List<String> leftOut,
      boolean namesItsChip,
      BitSet chips) {
    static Source of(String name, Path file, Binding binding) {
      return new Source(
          name, file, binding.describe(), binding.leftOut(), binding.has(Field.CHIP), new BitSet());
    }
  }

  final List<Source> sources = new ArrayList<>();
  final List<Path> emptyFiles = new ArrayList<>();

  /** The tables without rows, each with its exposure if it says which. */
  final Map<Integer, Optional<SpooledExposure>> emptyTables = new HashMap<>();

  /** The tables whose chip is given for the whole of them, by a keyword or by the file's name. */
  final BitSet ofOneChip = new BitSet();

  /** By {@link SpooledExposure#keyOf}. */
  final Map<Object, SpooledExposure> groups = new LinkedHashMap<>();

  /** The first bad rows that belong to an exposure, by their entries. */
  final Map<Spool.Entry, BadRow> faults = new HashMap<>();

  final CoverageFiles coverage;

  /** The tables in which a row was skipped whose exposure is unknown. */
  final BitSet withStrayRows = new BitSet();

  private final Spool spool;
  private final IngestSettings settings;
  private final Map<Object, List<Column>> columns;
  private final Skipped skipped;
  private long rows;
  private EarlierReadings earlier = EarlierReadings.NONE;

  /** The file or table that a fault would be in. */
  private String reading = "";

  /** An exposure whose key has no columns is read under all that the settings have. */
  FileReading(
      Spool spool, IngestSettings settings, Map<Object, List<Column>> columns, Skipped skipped) {
    this.columns = columns;
    this.spool = spool;
    this.settings = settings;
    this.skipped = skipped;
    coverage = new CoverageFiles(spool, settings, skipped);
  }

  /** Reads a private copy that has this hash, so that the bytes that are parsed are those. */
  void read(Path file, String hash) throws IOException {
    readTables(
        file,
        reader ->
            TableFile.readCopy(
                out -> Seal.copy(file, hash, out), file.toString(), settings.mapping(), reader));
  }

  void read(Path file) throws IOException {
    readTables(file, reader -> TableFile.read(file, settings.mapping(), reader));
  }

  private void readTables(Path file, IOConsumer<BiConsumer<String, Table>> tables)
      throws IOException {
    int before = sources.size();
    reading = file.toString();
    long rowsBefore = rows;
    try {
      tables.accept((name, table) -> read(file, name, table));
    } catch (Seal.Mismatch e) {
      throw e;
    } catch (BadInput e) {
      throw new BadInput(reading + ": " + e.getMessage());
    }
    if (rows == rowsBefore && sources.size() > before) {
      emptyFiles.add(file);
    }
  }

  private void read(Path file, String name, Table table) {
    reading = name;
    if (CoverageReader.isCoverage(table, settings.mapping())) {
      coverage.read(file, name, table);
      return;
    }
    Map<Field, String> pathValues = FileNames.values(file);
    Binding binding = Binding.ofFile(table, settings.mapping(), pathValues);
    earlier = EarlierReadings.of(binding, pathValues);
    sources.add(Source.of(name, file, binding));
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
    rows += cursor.number();
    if (binding.isConstant(Field.CHIP)) {
      ofOneChip.set(sources.size() - 1);
      reader.tableChip(cursor).ifPresent(sources.getLast().chips()::set);
    }
    if (cursor.number() == 0) {
      Optional<ExposureStamp> stamp =
          binding.isStampedAsAWhole() ? Optional.of(reader.stamp(cursor)) : Optional.empty();
      stamp.ifPresent(own -> groupOf(own).admit(own));
      emptyTables.put(sources.size() - 1, stamp.map(this::groupOf));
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
    SpooledExposure spooled = groupOf(stamp);
    if (!spooled.admit(stamp)) {
      String problem = "it is of " + stamp + ", but an earlier row is of " + spooled.stamp;
      throw new BadInput(row.fault("", "", problem).message());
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
    if (!settings.skipBadRows()) {
      throw new BadInput(row.fault("", reader.failedColumn(), problem).message());
    }
    return row.fault(sources.getLast().name(), reader.failedColumn(), problem);
  }

  private SpooledExposure groupOf(ExposureStamp stamp) {
    return groups.computeIfAbsent(
        SpooledExposure.keyOf(stamp),
        key -> {
          SpooledExposure spooled = new SpooledExposure(stamp, sources.size() - 1, earlier);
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
