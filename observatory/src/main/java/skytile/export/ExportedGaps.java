package skytile.export;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.apache.commons.io.function.Uncheck;
import skytile.exposure.Detection;
import skytile.world.BadInput;
import skytile.world.Disk;

/**
 * What an exported survey lacked, and its tables have no trace of: the {@code missingChips} of its
 * exposures, and the ids that it passed over.
 */
public final class ExportedGaps {
  /** At the top of an export that has any, from release 5.1 on. It lists them by exposure. */
  private static final String FILE = "missing-chips.json";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<Path, Map<Long, List<Integer>>> byFolder = new HashMap<>();

  static void write(SortedMap<Long, List<Integer>> missing, Disk export) {
    if (!missing.isEmpty()) {
      export.write(FILE, Uncheck.get(() -> JSON.writeValueAsBytes(missing)));
    }
  }

  /** Those of an exposure in a table. There are none unless the table lies in an export. */
  public List<Integer> of(Path table, long exposureId) throws IOException {
    Path file = table.toAbsolutePath().normalize();
    Path folder = file.resolveSibling("");
    if (!byFolder.containsKey(folder)) {
      Optional<Path> list = ExportedFiles.above(file, FILE);
      byFolder.put(folder, list.isPresent() ? read(list.get()) : Map.of());
    }
    return byFolder.getOrDefault(folder, Map.of()).getOrDefault(exposureId, List.of());
  }

  /**
   * Whether a table lies in an export, so that an id before it which has no table is no mistake.
   */
  public static boolean areMeantBefore(Path table) {
    Path file = table.toAbsolutePath().normalize();
    return Uncheck.get(() -> ExportedFiles.above(file, ExportedFiles.WITHDRAWALS)).isPresent();
  }

  private static Map<Long, List<Integer>> read(Path list) throws IOException {
    try {
      Map<Long, List<Integer>> all = JSON.readValue(list.toFile(), new TypeReference<>() {});
      all.values().forEach(chips -> chips.forEach(Detection::checkChip));
      return all;
    } catch (JacksonException | BadInput e) {
      throw new BadInput(
          "%s is damaged: %s. Copy it again, or delete it to do without the missing chips"
              .formatted(list, e.getMessage()));
    }
  }
}
