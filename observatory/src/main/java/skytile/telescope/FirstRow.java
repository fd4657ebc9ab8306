package skytile.telescope;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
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

  static Optional<FirstRow> of(List<Path> files, Mapping given) throws IOException {
    Mapping mapping = given.ignoringRemarks();
    for (Path file :
        files.stream().sorted(Comparator.comparing(it -> !FileNames.isTable(it))).toList()) {
      List<Optional<FirstRow>> tables = new ArrayList<>();
      try {
        TableFile.read(
            file,
            mapping,
            (_, table) -> {
              if (!CoverageReader.isCoverage(table, mapping)) {
                tables.add(of(file, table, mapping));
              }
            });
      } catch (BadInput reportedWhenItIsSent) {
        // The next may be readable.
      }
      Optional<FirstRow> first = tables.stream().flatMap(Optional::stream).findFirst();
      if (first.isPresent()) {
        return tables.size() == 1
            ? first
            : Optional.of(new FirstRow(first.get().stamp, OptionalInt.empty()));
      }
    }
    return Optional.empty();
  }

  private static Optional<FirstRow> of(Path file, Table table, Mapping mapping) {
    Binding binding = Binding.ofFile(table, mapping, FileNames.values(file));
    binding.checkStamped();
    DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
    Row row = binding.newRow();
    List<ExposureStamp> found = new ArrayList<>();
    try {
      table.scan(
          row,
          first -> {
            found.add(reader.stamp(first));
            throw new Enough();
          });
      if (binding.isStampedAsAWhole()) {
        found.add(reader.stamp(row));
      }
    } catch (Enough _) {
      // It has a row.
    }
    OptionalInt chip = binding.isConstant(Field.CHIP) ? reader.tableChip(row) : OptionalInt.empty();
    return found.stream().findFirst().map(stamp -> new FirstRow(stamp, chip));
  }
}
