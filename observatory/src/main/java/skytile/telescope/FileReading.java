package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import skytile.exposure.BadRow;
import skytile.exposure.CheckedExposure;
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
  /** A table that was read. */
  record Source(String name, Path file, String columns, boolean namesItsChip) {}

  final List<Source> sources = new ArrayList<>();
  final List<Path> emptyFiles = new ArrayList<>();

  /** By id, or by time and band where there are no ids. */
  final Map<Object, SpooledExposure> groups = new LinkedHashMap<>();

  /** The first bad rows that belong to an exposure, by their entries. */
  final Map<Spool.Entry, BadRow> faults = new HashMap<>();

  final CoverageFiles coverage;

  /** The tables in which a row was skipped whose exposure is unknown. */
  final BitSet withStrayRows = new BitSet();

  private final Spool spool;
  private final IngestSettings settings;
  private final Skipped skipped;
  private long rows;

  /** The file or table that a fault would be in. */
  private String reading = "";

  FileReading(Spool spool, IngestSettings settings, Skipped skipped) {
    this.spool = spool;
    this.settings = settings;
    this.skipped = skipped;
    coverage = new CoverageFiles(spool, settings, skipped);
  }

  void read(Path file) throws IOException {
    int before = sources.size();
    reading = file.toString();
    long rowsBefore = rows;
    try {
      TableFile.read(file, settings.mapping(), (name, table) -> read(file, name, table));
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
    Binding binding = Binding.ofFile(table, settings.mapping(), FileNames.values(file));
    sources.add(new Source(name, file, binding.describe(), binding.has(Field.CHIP)));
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
    if (cursor.number() == 0 && binding.isStampedAsAWhole()) {
      ExposureStamp stamp = reader.stamp(cursor);
      groupOf(stamp).admit(stamp);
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
      detection = reader.read(row);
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
    Object key = stamp.id() == ExposureStamp.NO_ID ? stamp : Long.valueOf(stamp.id());
    return groups.computeIfAbsent(key, _ -> new SpooledExposure(stamp, sources.size() - 1));
  }

  private Spool.Entry append(SpooledExposure spooled, Row row, boolean bad, Detection detection) {
    int table = sources.size() - 1;
    int number = Math.toIntExact(row.number());
    int line = Math.toIntExact(row.line());
    Spool.Entry entry = new Spool.Entry(table, number, line, bad, detection);
    spooled.add(entry, spool);
    return entry;
  }
}
