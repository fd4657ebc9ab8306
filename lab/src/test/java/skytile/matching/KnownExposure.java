package skytile.matching;

import java.util.Comparator;
import java.util.List;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Position;
import skytile.sky.Vector;

/**
 * An exposure, and the true source of each row.
 *
 * @param sources negative for a row that is matched but not counted
 */
record KnownExposure(Exposure exposure, long[] sources) {
  record Row(long source, int chip, Position position, double snr) {}

  static KnownExposure of(long id, List<Row> rows) {
    List<Row> byChip = rows.stream().sorted(Comparator.comparingInt(Row::chip)).toList();
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, rows.size());
    int[] counts = new int[Ids.MAX_CHIP + 1];
    for (int at = 0; at < rows.size(); at++) {
      Row row = byChip.get(at);
      exposure.keys()[at] = Ids.key(row.chip, counts[row.chip]++);
      exposure.ra()[at] = row.position.raDeg();
      exposure.dec()[at] = row.position.decDeg();
      exposure.flux()[at] = (float) (100 * row.snr);
      exposure.fluxErr()[at] = 100;
    }
    return new KnownExposure(exposure, byChip.stream().mapToLong(Row::source).toArray());
  }

  Vector direction(int row) {
    return Vector.of(exposure.ra()[row], exposure.dec()[row]);
  }
}
