package skytile.telescope;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import skytile.exposure.Column;
import skytile.table.UnitsHistory;
import skytile.world.BadInput;

/**
 * Stages files under the survey's own columns. Which of those count depends on an exposure's id,
 * and that is known only once the files are read. So they are read under a guess, and again if that
 * was wrong.
 */
record Stager(Parcel parcel, IngestSettings settings) {
  Stager under(UnitsHistory units) {
    return new Stager(parcel, settings.with(units.applyTo(settings.mapping())));
  }

  /** A fault under a guess may lie in a column that does not count, so it is not yet a refusal. */
  Staged guess(List<Column> likely) throws IOException {
    try {
      return Staged.read(parcel, settings.with(likely));
    } catch (BadInput fault) {
      if (likely.isEmpty() || fault instanceof FileHashes.Mismatch) {
        throw fault;
      }
      return guess(List.of());
    }
  }

  static boolean wereReadUnder(Map<SpooledExposure, List<Column>> counted) {
    return counted.entrySet().stream().allMatch(it -> it.getKey().columns.equals(it.getValue()));
  }

  Staged readUnder(Map<SpooledExposure, List<Column>> counted) throws IOException {
    Map<List<Column>, List<Column>> editions = new HashMap<>();
    Map<Object, List<Column>> byKey = new HashMap<>();
    counted.forEach(
        (spooled, columns) -> byKey.put(spooled.key, editions.computeIfAbsent(columns, it -> it)));
    List<Column> any = editions.keySet().stream().flatMap(List::stream).distinct().toList();
    return Staged.read(parcel, settings.with(any), byKey);
  }
}
