package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import skytile.table.Binding;
import skytile.table.CoverageReader;
import skytile.table.DetectionReader;
import skytile.table.ExposureStamp;
import skytile.table.Mapping;
import skytile.table.Table;
import skytile.table.TableFile;
import skytile.world.BadInput;

/** Which exposure some files begin with, found without reading their other rows. */
final class FirstRow {
  /** A scan ends early only by an exception, and every format lets this kind through. */
  private static final class Found extends BadInput {
    private final transient ExposureStamp stamp;

    Found(ExposureStamp stamp) {
      super("");
      this.stamp = stamp;
    }
  }

  private FirstRow() {}

  static Optional<ExposureStamp> of(List<Path> files, Mapping mapping) {
    for (Path file : files) {
      try {
        if (FileNames.isTable(file) && Files.isRegularFile(file)) {
          TableFile.read(file, mapping, (_, table) -> stopAtARow(file, table, mapping));
        }
      } catch (Found found) {
        return Optional.of(found.stamp);
      } catch (BadInput | IOException reportedAtItsTurn) {
        // The next may be readable.
      }
    }
    return Optional.empty();
  }

  private static void stopAtARow(Path file, Table table, Mapping mapping) {
    if (!CoverageReader.isCoverage(table, mapping)) {
      Binding binding = Binding.ofFile(table, mapping, FileNames.values(file));
      DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
      table.scan(
          binding.newRow(),
          row -> {
            binding.checkStamped();
            throw new Found(reader.stamp(row));
          });
    }
  }
}
