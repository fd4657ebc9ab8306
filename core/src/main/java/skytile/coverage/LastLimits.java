package skytile.coverage;

import org.jspecify.annotations.Nullable;
import skytile.exposure.Withdrawals;
import skytile.sky.Vector;

/** Finds objects' last upper limits. It is for one thread, and fastest by rising object id. */
public interface LastLimits {
  /** For a survey without coverage. */
  LastLimits NONE =
      new LastLimits() {
        @Override
        public @Nullable UpperLimit before(
            long objectId,
            Vector anchor,
            long exposureId,
            double mjd,
            long[] detectedIn,
            int detections,
            Withdrawals withdrawals) {
          return null;
        }

        @Override
        public LimitMark after(
            LimitMark last,
            Vector anchor,
            long exposureId,
            double mjd,
            long[] detectedSince,
            int detections,
            Withdrawals withdrawals) {
          return new LimitMark(exposureId, mjd, null);
        }
      };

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

  /**
   * The same limit, from that of one of the object's earlier alerts. It looks only at the visits
   * since then, however many came before.
   *
   * @param detectedSince begins with the exposure of each detection between the two, rising
   * @return null if only {@link #before} can tell: the earlier limit has been withdrawn since, or
   *     times ran backwards across one of the two alerts
   */
  default @Nullable LimitMark after(
      LimitMark last,
      Vector anchor,
      long exposureId,
      double mjd,
      long[] detectedSince,
      int detections,
      Withdrawals withdrawals) {
    return null;
  }
}
