package skytile.survey;

import java.util.List;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Position;

/** One simulated detection, with the truth that the cluster is never told. */
public record SimulatedDetection(
    long sourceId,
    SourceKind kind,
    int chip,
    Position position,
    float flux,
    float fluxErr,
    int flags) {

  /** Numbers the detections within each chip. They must be in order of chip. */
  public static Exposure exposure(long id, double mjd, Band band, List<SimulatedDetection> byChip) {
    int size = byChip.size();
    Exposure out = Exposure.blank(id, mjd, band, size);
    for (int row = 0; row < size; row++) {
      SimulatedDetection each = byChip.get(row);
      boolean sameChip = row > 0 && Ids.chipOf(out.keys()[row - 1]) == each.chip;
      out.keys()[row] = sameChip ? out.keys()[row - 1] + 1 : Ids.key(each.chip, 0);
      out.ra()[row] = each.position.raDeg();
      out.dec()[row] = each.position.decDeg();
      out.flux()[row] = each.flux;
      out.fluxErr()[row] = each.fluxErr;
      out.flags()[row] = each.flags;
    }
    return out;
  }
}
