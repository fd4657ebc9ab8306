package skytile.coverage;

import skytile.exposure.Coverage;
import skytile.sky.Vector;

/** What is kept of one exposure's chips, to test many points quickly. */
sealed interface ChipSummary permits ChipMap, ChipBands, ChipPattern.Pose {
  static ChipSummary of(Coverage coverage) {
    return ChipBands.ifThin(coverage)
        .map(ChipSummary.class::cast)
        .orElseGet(() -> new ChipMap(coverage));
  }

  /**
   * The depth of the deepest chip that holds the direction, 0 if none does, or NaN if only the
   * coverage itself can tell.
   */
  double limitAt(Vector direction);

  long bytes();
}
