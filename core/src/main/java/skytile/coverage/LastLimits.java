package skytile.coverage;

import org.jspecify.annotations.Nullable;
import skytile.exposure.Withdrawals;
import skytile.sky.Vector;

/** Finds objects' last upper limits. It is for one thread, and fastest by rising object id. */
public interface LastLimits {
  /** For a survey without coverage. */
  LastLimits NONE = (_, _, _, _, _, _, _) -> null;

  /**
   * The object's limit with the latest time (ties: the higher id), among the exposures before this
   * one whose times are not after its own.
   *
   * @param detectedIn begins with the exposure of each earlier detection, rising
   * @param detections how many those are
   * @param withdrawals their chips give no limits
   */
  @Nullable UpperLimit before(
      long objectId,
      Vector anchor,
      long exposureId,
      double mjd,
      long[] detectedIn,
      int detections,
      Withdrawals withdrawals);
}
