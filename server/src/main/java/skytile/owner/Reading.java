package skytile.owner;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.ObjectState;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Withdrawals;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;

/**
 * One thread's reading of a shard for alerts, with all that they are a function of.
 *
 * @param mayPage if not, a walk throws {@link TooLong} at a curve that would be read in pages
 */
record Reading(
    ShardStore store, Recipe recipe, LastLimits limits, Withdrawals withdrawals, boolean mayPage) {
  /** Making a state costs a few walks. */
  private static final int ALERTS_FOR_A_STATE = 4;

  /** A curve must wait for its turn among the long ones. */
  static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int bytes;

    TooLong(long bytes) {
      super(null, null, false, false);
      this.bytes = Math.clamp(bytes, 0, Integer.MAX_VALUE);
    }
  }

  Reading(ShardStore store, Recipe recipe, LastLimits limits, Withdrawals withdrawals) {
    this(store, recipe, limits, withdrawals, true);
  }

  /**
   * For work that has no turn among the {@link LongCurves}. A listing cannot tell who needs one: it
   * may have no lengths, and never counts the columns that are not in histories.
   */
  Reading withoutPages() {
    return new Reading(store, recipe, limits, withdrawals, false);
  }

  /** Builds whole alerts in one pass over their light curves. */
  Alerts walkWhole(AlertKeys rows) {
    return read(
        rows,
        true,
        curves ->
            recipe.build(rows.objectIds(), rows.alertIds(), curves, limits, withdrawals, true));
  }

  /** The same for light alerts, and their objects' states. */
  Alerts walk(AlertKeys rows, ObjectState.@Nullable Keeper keeper) {
    return read(rows, false, curves -> light(rows, curves, limits, keeper));
  }

  /**
   * Builds light alerts for a filter. Where objects have many, a state takes each from one to the
   * next.
   *
   * @param withLimits if not, their last limits are null. No other field depends on those
   */
  Alerts walkToFilter(AlertKeys rows, boolean withLimits) {
    boolean areMany = rows.size() >= ALERTS_FOR_A_STATE * rows.objects().length;
    var passing =
        new ObjectState.Keeper() {
          @Override
          public boolean wants(long objectId, int detections) {
            return areMany;
          }

          @Override
          public void take(ObjectState state) {}
        };
    LastLimits known = withLimits ? limits : LastLimits.NONE;
    return read(rows, false, curves -> light(rows, curves, known, passing));
  }

  private Alerts light(
      AlertKeys rows, OpenCurves curves, LastLimits known, ObjectState.@Nullable Keeper keeper) {
    return recipe.buildLight(rows.objectIds(), rows.alertIds(), curves, known, withdrawals, keeper);
  }

  private Alerts read(AlertKeys rows, boolean history, Function<OpenCurves, Alerts> use) {
    try (FoundCurves found = store.find(rows.objects(), 0, rows.lastExposure());
        OpenCurves curves = found.open(new ExtrasWanted(rows.exposureId(0), history))) {
      long pagedBytes = mayPage ? 0 : curves.longestPagedBytes();
      if (pagedBytes > 0) {
        throw new TooLong(pagedBytes);
      }
      return use.apply(curves);
    }
  }
}
