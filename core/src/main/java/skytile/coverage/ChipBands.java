package skytile.coverage;

import java.util.List;
import java.util.Optional;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;

/**
 * For chips that are thin strips: a band about a great circle that holds each. Strips cover so
 * little that a search passes thousands of visits, and their maps would be too large to keep. Bands
 * take a few bytes, and rule out nearly every point.
 */
final class ChipBands implements ChipSummary {
  /** How many times as long as wide every chip must be. */
  private static final double THIN = 200;

  /** More than a float's rounding and the width of an edge can add to a band, in radians. */
  private static final double SLACK = 3e-7;

  /** For each chip, the x, y and z of its circle's pole, and how far its band reaches from it. */
  private final float[] bands;

  private ChipBands(float[] bands) {
    this.bands = bands;
  }

  static Optional<ChipBands> ifThin(Coverage coverage) {
    float[] bands = new float[4 * coverage.size()];
    double[] poles = new double[Quadrilateral.NUMBERS];
    int at = 0;
    for (Coverage.Chip chip : coverage.chips()) {
      List<Vector> corners = chip.corners().stream().map(Position::vector).toList();
      Quadrilateral.of(corners).copyTo(poles, 0);
      double width = 1;
      double length = 0;
      for (int edge = 0; edge < poles.length; edge += 3) {
        Vector pole = new Vector(poles[edge], poles[edge + 1], poles[edge + 2]);
        double reach = corners.stream().mapToDouble(pole::dot).max().orElseThrow();
        length = Math.max(length, reach);
        if (reach < width) {
          width = reach;
          bands[at] = (float) pole.x();
          bands[at + 1] = (float) pole.y();
          bands[at + 2] = (float) pole.z();
        }
      }
      if (width * THIN > length) {
        return Optional.empty();
      }
      // A point of the chip is a mean of its corners, scaled by at most 2: none are 90° apart.
      bands[at + 3] = (float) (2 * width + SLACK);
      at += 4;
    }
    return Optional.of(new ChipBands(bands));
  }

  @Override
  public double limitAt(Vector direction) {
    for (int at = 0; at < bands.length; at += 4) {
      double away =
          bands[at] * direction.x() + bands[at + 1] * direction.y() + bands[at + 2] * direction.z();
      if (away >= -SLACK && away <= bands[at + 3]) {
        return Double.NaN;
      }
    }
    return 0;
  }

  @Override
  public long bytes() {
    return 100 + (long) Float.BYTES * bands.length;
  }
}
