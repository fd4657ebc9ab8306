package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import skytile.table.Binding;
import skytile.table.ExposureStamp;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.Row;
import skytile.table.Table;
import skytile.table.input.CoverageReader;
import skytile.table.input.DetectionReader;
import skytile.table.input.TableFile;
import skytile.world.BadInput;

/**
 * Which exposure some files begin with, found without reading their other rows.
 *
 * @param onlyChip if its file has one table, and a keyword or the path gives that a chip
 */
record FirstRow(ExposureStamp stamp, OptionalInt onlyChip) {
  /** A scan ends early only by an exception, and every format lets this kind through. */
  private static final class Enough extends BadInput {
    Enough() {
      super("");
    }
  }

  /** What is read of one table. */
  private interface Probe<T> {
    Optional<T> of(Table table, Mapping mapping, Map<Field, String> pathValues);
  }

  /** The units of the other columns do not matter, and may be stated only to the sender. */
  private static final List<Field> FIELDS =
      List.of(Field.CHIP, Field.EXPOSURE_ID, Field.MJD, Field.BAND);

  static Optional<FirstRow> of(List<Path> files, Mapping mapping) throws IOException {
    List<Optional<FirstRow>> tables = inFirstFile(files, mapping, true, FirstRow::of);
    return tables.stream()
        .flatMap(Optional::stream)
        .findFirst()
        .map(first -> tables.size() == 1 ? first : new FirstRow(first.stamp, OptionalInt.empty()));
  }

  /** The id that the files state, even if only the sender's options make the rest readable. */
  static Optional<Long> idOf(List<Path> files, Mapping mapping) throws IOException {
    boolean hasPositions =
        !inFirstFile(files, mapping, true, (_, _, _) -> Optional.of(0)).isEmpty();
    return inFirstFile(files, mapping, hasPositions, FirstRow::idOf).stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** For each table of the first file in which the probe finds anything. */
  private static <T> List<Optional<T>> inFirstFile(
      List<Path> files, Mapping given, boolean needsPositions, Probe<T> probe) throws IOException {
    Mapping mapping = given.ignoringRemarks();
    for (Path file :
        files.stream().sorted(Comparator.comparing(it -> !FileNames.isTable(it))).toList()) {
      List<Optional<T>> tables = new ArrayList<>();
      try {
        TableFile.read(
            file,
            mapping,
            (_, table) -> {
              if (!CoverageReader.isCoverage(table, mapping)
                  && (!needsPositions || DetectionReader.hasPositions(table, mapping))) {
                tables.add(probe.of(table, mapping, FileNames.values(file)));
              }
            });
      } catch (BadInput reportedWhenItIsSent) {
        // The next may be readable.
      }
      if (tables.stream().anyMatch(Optional::isPresent)) {
        return tables;
      }
    }
    return List.of();
  }

  private static Optional<FirstRow> of(
      Table table, Mapping mapping, Map<Field, String> pathValues) {
    Binding binding = Binding.ofFile(table, mapping, pathValues, FIELDS);
    binding.checkStamped();
    DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
    Row row = binding.newRow();
    Optional<ExposureStamp> found = first(table, row, binding.isStampedAsAWhole(), reader::stamp);
    OptionalInt chip = binding.isConstant(Field.CHIP) ? reader.tableChip(row) : OptionalInt.empty();
    return found.map(stamp -> new FirstRow(stamp, chip));
  }

  private static Optional<Long> idOf(Table table, Mapping mapping, Map<Field, String> pathValues) {
    Binding binding = Binding.ofFile(table, mapping, pathValues, List.of(Field.EXPOSURE_ID));
    DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
    return first(table, binding.newRow(), binding.isConstant(Field.EXPOSURE_ID), reader::exposureId)
        .filter(id -> id != ExposureStamp.NO_ID);
  }

  private static <T> Optional<T> first(
      Table table, Row row, boolean needsNoRow, Function<Row, T> reader) {
    List<T> found = new ArrayList<>();
    try {
      table.scan(
          row,
          first -> {
            found.add(reader.apply(first));
            throw new Enough();
          });
      if (needsNoRow) {
        found.add(reader.apply(row));
      }
    } catch (Enough _) {
      // It has a row.
    }
    return found.stream().findFirst();
  }
}
