package skytile.alert;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.alert.Assessor.Assessment;
import skytile.coverage.LastLimits;
import skytile.coverage.LimitMark;
import skytile.exposure.Curve;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * An object's running state: what its next alert needs of its history up to some exposure. It gives
 * exactly what a walk through that history would, or nothing. A walk then makes a new one. One
 * thread at a time may use it.
 */
public final class ObjectState {
  /** Takes the states that walks leave. */
  public interface Keeper {
    /** Whether to make the state of an object that was just walked, which costs as much again. */
    default boolean wants(long objectId, int detections) {
      return true;
    }

    void take(ObjectState state);
  }

  /** A shorter history costs less to walk than to keep. */
  public static final int LEAST_HISTORY = 56;

  /** Keeping one row in so many ahead of each edge adds at most so many walked rows to an alert. */
  private static final int ROWS_FOR_ONE_AHEAD = 16;

  private static final int LEAST_ROWS_AHEAD = 8;
  private static final int MOST_ROWS_AHEAD = 4096;

  /** Its objects, but for the rows of the trail. */
  private static final long FIXED_BYTES = 912;

  private final Recipe recipe;
  private final long objectId;
  private final Vector anchor;
  private final int nWithdrawn;
  private final HistoryTotals totals = new HistoryTotals();
  private final Trail trail;
  private final byte[] previous;
  private final OutburstBound outburst;

  /** Only for a star in a stare whose score the bound did not rule out. */
  private @Nullable RunningOutburst rising;

  private int detections;
  private LimitMark last;

  private ObjectState(
      Recipe recipe, long objectId, History history, Assessment walked, LimitMark last) {
    this.recipe = recipe;
    this.objectId = objectId;
    this.last = last;
    anchor = Healpix.centreVector(objectId);
    nWithdrawn = walked.nWithdrawn();
    detections = walked.detections();
    previous = walked.previous().clone();
    outburst = new OutburstBound(history, last.mjd());
    trail = new Trail(rowsAhead(history.size), Math.min(history.size, 8 * MOST_ROWS_AHEAD));
    for (int row = 0; row < history.size; row++) {
      int i = history.at(row);
      totals.add(history.mjd[i], history.band[i], history.flux[i]);
      trail.add(history.mjd[i], history.band[i], history.flux[i], last.mjd());
    }
    totals.addFlagged(history.flagged);
    trail.thin(last.mjd());
  }

  /**
   * The state after the twins that start at a row of a curve, whose history was just walked. Null
   * unless they come last in it.
   */
  static @Nullable ObjectState after(
      Recipe recipe, long objectId, History history, Assessment walked, Curve twins, int own) {
    if (history.earlier < history.size) {
      return null;
    }
    var mark = new LimitMark(twins.exposureId[own], twins.mjd[own], walked.lastLimit());
    var state = new ObjectState(recipe, objectId, history, walked, mark);
    if (!state.endsBefore(mark.mjd())) {
      return null;
    }
    int primary = Assessor.strongest(twins, own);
    if (!state.outburst.rulesOut(
            mark.mjd(), twins.band[own], twins.flux[primary], twins.fluxErr[primary])
        && state.outburst.hasNoWildFor(twins.flux[primary])
        && RunningOutburst.pays(history, mark.mjd(), walked.summary().daysSincePrevious())) {
      state.rising = new RunningOutburst(OutburstFormula.of(recipe), history, mark.mjd());
    }
    state.add(twins, own);
    return state;
  }

  /** It differs from object to object, so that a field's states do not all run out at once. */
  private int rowsAhead(int rows) {
    int usual = Math.clamp(rows / ROWS_FOR_ONE_AHEAD, LEAST_ROWS_AHEAD, MOST_ROWS_AHEAD);
    return usual / 2 + Math.floorMod(HashCommon.murmurHash3(objectId), usual);
  }

  public long objectId() {
    return objectId;
  }

  /** The last exposure that it has. */
  public long through() {
    return last.exposureId();
  }

  public int detections() {
    return detections;
  }

  public long heapBytes() {
    return FIXED_BYTES + trail.heapBytes() + (rising == null ? 0 : RunningOutburst.HEAP_BYTES);
  }

  /** Whether it can be brought up to an exposure. A withdrawal nearby may change its past. */
  public boolean leadsTo(long exposureId, Recipe itsRecipe, Withdrawals withdrawals) {
    return through() < exposureId
        && itsRecipe.version() == recipe.version()
        && !withdrawals.reachesAnew(anchor, through(), exposureId);
  }

  Vector anchor() {
    return anchor;
  }

  /**
   * Assesses and takes in the twins that start at a row of a curve, which are the object's next. If
   * only a walk can assess them, it gives null and stays as it was.
   */
  @Nullable Assessment advance(Curve twins, int own, LastLimits limits, Withdrawals withdrawals) {
    long exposureId = twins.exposureId[own];
    double mjd = twins.mjd[own];
    int band = twins.band[own];
    int primary = Assessor.strongest(twins, own);
    if (!leadsTo(exposureId, recipe, withdrawals) || !endsBefore(mjd) || !trail.covers(mjd)) {
      return null;
    }
    float score = outburst(mjd, band, twins.flux[primary], twins.fluxErr[primary]);
    if (Float.isNaN(score)) {
      return null;
    }
    Summary summary = totals.summary(mjd, band, trail);
    LimitMark mark =
        limits.after(last, anchor, exposureId, mjd, LongArrays.EMPTY_ARRAY, 0, withdrawals);
    if (summary == null || mark == null) {
      return null;
    }
    var assessment =
        new Assessment(
            detections,
            nWithdrawn,
            LongArrays.EMPTY_ARRAY,
            totals.flaggedShare(),
            twins.id(primary),
            twins.flux[primary],
            summary,
            score,
            trail.riseRate(mjd, band, recipe),
            mark.limit(),
            previous.clone(),
            Optional.empty());
    last = mark;
    add(twins, own);
    return assessment;
  }

  /** NaN if only a walk can tell. */
  private float outburst(double mjd, int band, float flux, float fluxErr) {
    if (outburst.rulesOut(mjd, band, flux, fluxErr)) {
      return 0;
    }
    return rising == null ? Float.NaN : rising.score(mjd, band, flux, fluxErr);
  }

  /** Recipe 3 orders detections of one time by their strength, so a new one need not be last. */
  private boolean endsBefore(double mjd) {
    return recipe.countsPrimaries() ? totals.lastMjd() < mjd : totals.lastMjd() <= mjd;
  }

  private void add(Curve twins, int own) {
    int primary = Assessor.strongest(twins, own);
    double mjd = twins.mjd[own];
    rising = rising != null && rising.holdsAt(mjd) ? rising : null;
    for (int row = own, end = twins.endOfTwins(own); row < end; row++, detections++) {
      if (row == primary || !recipe.countsPrimaries()) {
        totals.add(mjd, twins.band[row], twins.flux[row]);
        totals.addFlagged(twins.isFlagged(row) ? 1 : 0);
        trail.add(mjd, twins.band[row], twins.flux[row], mjd);
        PreviousDetections.offer(
            previous, mjd, twins.band[row], twins.flux[row], twins.fluxErr[row]);
        outburst.add(mjd, twins.band[row], twins.flux[row], twins.fluxErr[row], mjd);
        if (rising != null) {
          rising.add(mjd, twins.band[row], twins.flux[row], twins.fluxErr[row], mjd);
        }
      }
    }
  }
}
