package skytile.alert;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.coverage.LastLimits;
import skytile.coverage.UpperLimit;
import skytile.exposure.Curve;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.exposure.PagedCurve;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;
import skytile.sky.Vector;
import skytile.world.Invariants;

/**
 * Reads an object's history for its alerts of one exposure, by one recipe's formulas. One instance
 * serves object after object on one thread.
 */
final class Assessor {
  /**
   * What twins share.
   *
   * @param detections the length of the history, whichever of them the summary counts
   * @param withdrawnIds only for an alert that has its history built in
   * @param primaryId that of the strongest twin
   * @param previous a row of {@link PreviousDetections}
   * @param leftOut the size of a long history
   */
  record Assessment(
      int detections,
      int nWithdrawn,
      long[] withdrawnIds,
      double flaggedShare,
      long primaryId,
      float primaryFlux,
      Summary summary,
      float outburst,
      RiseRate rate,
      @Nullable UpperLimit lastLimit,
      byte[] previous,
      Optional<LongHistory> leftOut) {}

  /** What had been withdrawn by an exposure never changes, so it is no part of this key. */
  private record Visited(Recipe recipe, long objectId, long exposureId, boolean hasLimits) {}

  private final Recipe recipe;

  private final LastLimits limits;
  final Withdrawals withdrawals;
  private final History whole = new History();
  private final Primaries primaries;
  private final Outburst outburst;

  /** Without one, no state is made and every alert is walked. */
  private final ObjectState.@Nullable Keeper keeper;

  // The object at hand.

  private long objectId;

  private @Nullable ObjectState state;
  private Vector anchor = Healpix.centreVector(0);

  // What the formulas read of it.
  private History history = whole;
  private long[] withdrawnIds = LongArrays.EMPTY_ARRAY;

  Assessor(
      Recipe recipe,
      LastLimits limits,
      Withdrawals withdrawals,
      ObjectState.@Nullable Keeper keeper) {
    this.keeper = keeper;
    this.recipe = recipe;

    this.limits = recipe.isFirst() ? LastLimits.NONE : limits;
    this.withdrawals = recipe.heeded(withdrawals);
    primaries = new Primaries(this.withdrawals);
    outburst = new Outburst(OutburstFormula.of(recipe));
  }

  /** Turns to an object, and gives its anchor. */
  Vector startObject(long id) {
    objectId = id;

    anchor = Healpix.centreVector(id);
    return anchor;
  }

  void endObject() {
    if (keeper != null && state != null) {
      keeper.take(state);
      state = null;
    }
  }

  /** For the twins that start at this row of the object's whole curve. */
  Assessment of(Curve curve, int own, Optional<LongHistory> leftOut) {
    Assessment next =
        state != null && state.detections() == own
            ? state.advance(curve, own, limits, withdrawals)
            : null;
    return next != null ? next : walk(curve, own, leftOut);
  }

  private Assessment walk(Curve curve, int own, Optional<LongHistory> leftOut) {
    whole.use(curve, own);
    long exposureId = curve.exposureId[own];
    boolean hasWithdrawn = hasWithdrawn(withdrawals, curve, own, exposureId);
    if (!recipe.countsPrimaries()) {
      readWhole(curve.mjd[own]);
    } else if (!hasWithdrawn && whole.risesStrictly()) {
      // Twins share a time, so this history has none, and is read where it lies.
      whole.place(curve.mjd[own]);
      history = whole;
      withdrawnIds = LongArrays.EMPTY_ARRAY;
    } else {
      primaries.clear(exposureId);
      primaries.add(curve, own);
      readPrimaries(curve.mjd[own]);
    }
    return assess(curve, own, own, curve.exposureId, own, leftOut);
  }

  /** For an exposure of a curve that is too long to hold. */
  Assessment of(PagedCurve paged, long exposureId) {
    return paged.remembered(
        new Visited(recipe, objectId, exposureId, !limits.equals(LastLimits.NONE)),
        () -> readPages(paged, exposureId));
  }

  /** The limit on pile-ups keeps an exposure's twins few enough to hold. */
  Assessment readPages(PagedCurve paged, long exposureId) {
    Curve twins = new Curve(false, 0);
    twins.startObject(exposureId, exposureId);
    twins.add(paged.page(Ids.lastOf(exposureId - 1), exposureId, Integer.MAX_VALUE), 0);
    Invariants.check(twins.size > 0, "an alert's detection is in its object's light curve");
    HistoryPages pages;
    if (recipe.countsPrimaries()) {
      primaries.clear(exposureId);
      pages = new HistoryPages(paged, exposureId, page -> primaries.add(page, page.size));
      readPrimaries(twins.mjd[0]);
    } else {
      pages = new HistoryPages(paged, exposureId, _ -> {});
      whole.use(pages);
      readWhole(twins.mjd[0]);
    }
    long[] detectedIn = pages.exposureIds();
    Optional<LongHistory> leftOut =
        Optional.of(pages.size())
            .filter(it -> it.detections() > LongHistory.mostShort(recipe.schema().history()));
    return assess(twins, 0, pages.size().detections(), detectedIn, detectedIn.length, leftOut);
  }

  static boolean hasWithdrawn(Withdrawals withdrawals, Curve curve, int rows, long asOf) {
    if (withdrawals.isEmpty()) {
      return false;
    }
    int row = 0;
    while (row < rows && !withdrawals.touches(curve.exposureId[row], asOf)) {
      row++;
    }
    return row < rows;
  }

  private void readWhole(double mjd) {
    if (!recipe.isFirst()) {
      whole.sortByTime(mjd);
    }
  }

  private void readPrimaries(double mjd) {
    history = primaries.byTime(mjd);
    withdrawnIds = primaries.withdrawnIds();
  }

  /**
   * Applies the formulas, for the twins that start at this row of a curve.
   *
   * @param detectedIn begins with the history's exposures, of which there are {@code known}
   */
  private Assessment assess(
      Curve twins,
      int own,
      int detections,
      long[] detectedIn,
      int known,
      Optional<LongHistory> leftOut) {
    double mjd = twins.mjd[own];
    int band = twins.band[own];
    int primary = strongest(twins, own);
    var walked =
        new Assessment(
            detections,
            withdrawnIds.length == 0 ? 0 : primaries.nWithdrawn(),
            leftOut.isPresent() ? LongArrays.EMPTY_ARRAY : withdrawnIds,
            history.flaggedShare(),
            twins.id(primary),
            twins.flux[primary],
            Summary.of(history, mjd, band),
            outburst.score(history, mjd, band, twins.flux[primary], twins.fluxErr[primary]),
            recipe.isFirst() ? RiseRate.NONE : RiseRate.of(history, mjd, band, recipe),
            limits.before(
                objectId, anchor, twins.exposureId[own], mjd, detectedIn, known, withdrawals),
            PreviousDetections.before(history, mjd),
            withdrawnIds.length == 0 ? leftOut : leftOut.map(primaries::withWithdrawn));
    // Outside a stare, a star in outburst will most likely be walked for its next alert too.
    boolean isKept =
        keeper != null
            && detections >= ObjectState.LEAST_HISTORY
            && (walked.outburst() == 0
                || RunningOutburst.pays(history, mjd, walked.summary().daysSincePrevious()))
            && keeper.wants(objectId, detections);
    state = isKept ? ObjectState.after(recipe, objectId, history, walked, twins, own) : null;
    return walked;
  }

  /** The row of the strongest of the twins that start at this one. */
  static int strongest(Curve curve, int first) {
    int best = first;
    double most = Double.NEGATIVE_INFINITY;
    for (int row = first, end = curve.endOfTwins(first); row < end; row++) {
      double strength = Exposure.strength(curve.flux[row], curve.fluxErr[row]);
      if (strength > most) {
        most = strength;
        best = row;
      }
    }
    return best;
  }
}
