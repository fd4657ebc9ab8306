package skytile.alert;

import static skytile.alert.ObjectRows.FIRST_MARKS;
import static skytile.alert.ObjectRows.FIRST_SUMS;
import static skytile.alert.ObjectRows.cellOf;
import static skytile.alert.ObjectSchema.ofBand;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongToIntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import skytile.alert.Assessor.Assessment;
import skytile.coverage.LastLimits;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Exposure;
import skytile.exposure.ExtraCells;
import skytile.exposure.PagedCurve;
import skytile.exposure.Withdrawals;
import skytile.sky.Vector;

/**
 * The definition of an object's row: a function of its light curve up to an exposure, and of the
 * withdrawals and columns that hold there. docs/subscribers/queries.md states it. Safe on any
 * thread.
 *
 * @param recipes gives the recipe of an exposure
 */
public record ObjectWalk(
    ObjectSchema schema, Withdrawals withdrawals, LongToIntFunction recipes, long asOf) {
  /** The alerts that were sent, as far as they are at hand without a walk. */
  public interface Heads {
    Heads NONE = (_, _, _) -> {};

    /** Finds what it can of some alerts, by rising object. An alert's id is 0 if none is wanted. */
    void find(long[] objectIds, long[] alertIds, Found found);
  }

  /** Takes the fields of an alert that was asked for at an index. */
  public interface Found {
    void take(int index, ToDoubleFunction<AlertField> fields);
  }

  /** A history with more detections is long, and its row has the sums. */
  public static final int LONGEST_SHORT = 32;

  private static final int PAGE_ROWS = 4096;
  private static final int SHORT_ROWS = 16;

  /**
   * The rows of objects that were founded by then.
   *
   * @param curves just those objects', with all their extras
   */
  public ObjectRows rows(long[] objectIds, CurveSource curves) {
    Filling filling = new Filling(objectIds, curves);
    for (int object = 0; object < objectIds.length; object++) {
      filling.fill(object, objectIds[object]);
    }
    return filling.rows();
  }

  /** Whether a row can be given to {@link #resumed}. */
  public static boolean hasSums(ObjectRows rows, int row) {
    return rows.cells(ObjectSchema.unmeasuredOf(0))[row] != ObjectRows.NULL;
  }

  /**
   * What {@link #rows} would give, without reading the histories. It leaves out an object whose
   * newest alert is not at hand, or whose detections came out of order.
   *
   * @param earlier rows as of an earlier exposure, of whose detections none was withdrawn since
   * @param tails the same objects' detections after that exposure, with all their extras
   */
  public ObjectRows resumed(ObjectRows earlier, CurveSource tails, Heads heads) {
    Filling filling = new Filling(earlier.ids(), tails);
    for (int column = ObjectSchema.N_DETECTIONS; column < schema.columns().size(); column++) {
      filling.copy(earlier, column);
    }
    IntStream.range(FIRST_MARKS, 0).forEach(column -> filling.copy(earlier, column));
    BitSet done = new BitSet();
    long[] newest = new long[earlier.size()];
    for (int object = 0; object < newest.length; object++) {
      if (filling.goOn(object, earlier)) {
        newest[object] = filling.takeNewestPrimary();
        done.set(object, newest[object] == 0);
      }
    }
    heads.find(
        earlier.ids(),
        newest,
        (object, fields) -> {
          filling.setAlert(object, fields);
          done.set(object);
        });
    return filling.rows().select(done);
  }

  private final class Filling {
    private final long[][] cells;
    private final CurveSource curves;
    private final List<Assessor> assessors;
    private final Curve curve = new Curve(false, 0);
    private final CurveTotals totals = new CurveTotals(withdrawals, asOf);
    private int object;

    /**
     * Neighbours are seen together, so a long curve tells from where on the next one's newest alert
     * lies.
     */
    private long likelyNewest;

    Filling(long[] objectIds, CurveSource curves) {
      this.curves = curves;
      assessors =
          Recipe.ALL.stream()
              .map(recipe -> new Assessor(recipe, LastLimits.NONE, withdrawals, null))
              .toList();
      cells = new long[schema.columns().size() - FIRST_SUMS][objectIds.length];
      cells[ObjectSchema.OBJECT_ID - FIRST_SUMS] = objectIds;
      for (int column = FIRST_SUMS; column < schema.columns().size(); column++) {
        if (column < FIRST_MARKS || (column >= 0 && schema.columns().get(column).mayBeNull())) {
          Arrays.fill(cells[column - FIRST_SUMS], ObjectRows.NULL);
        }
      }
    }

    ObjectRows rows() {
      long[][] all = cells;
      return new ObjectRows(schema, all[0].length, column -> all[column - FIRST_SUMS]);
    }

    void copy(ObjectRows earlier, int column) {
      cells[column - FIRST_SUMS] = earlier.cells(column).clone();
    }

    /** Adds an object's tail to its totals, unless that cannot be done exactly. */
    boolean goOn(int index, ObjectRows earlier) {
      object = index;
      totals.goOnFrom(earlier, index);
      if (read(0).isPresent()
          || Arrays.stream(curve.mjd, 0, curve.size).anyMatch(mjd -> mjd < totals.lastMjd)) {
        return false;
      }
      totals.add(curve);
      setTotals();
      return true;
    }

    /** Sets the declared columns from the tail's newest primary alert, and gives its id, or 0. */
    long takeNewestPrimary() {
      if (totals.newestPrimary < 0) {
        return 0;
      }
      for (int column = FIRST_MARKS; column < 0; column++) {
        set(column, 0);
      }
      for (int column = ObjectSchema.ofDeclared(0); column < schema.columns().size(); column++) {
        set(column, ObjectRows.NULL);
      }
      setDeclared(totals.newestPrimary);
      return curve.id(totals.newestPrimary);
    }

    void setAlert(int index, ToDoubleFunction<AlertField> fields) {
      object = index;
      set(ObjectSchema.SCORE, cellOf((float) fields.applyAsDouble(AlertField.SCORE)));
      set(ObjectSchema.OUTBURST, cellOf((float) fields.applyAsDouble(AlertField.OUTBURST)));
      set(ObjectSchema.RISE_30, cellOf((float) fields.applyAsDouble(AlertField.RISE_30)));
      set(ObjectSchema.RISE_180, cellOf((float) fields.applyAsDouble(AlertField.RISE_180)));
    }

    void fill(int index, long objectId) {
      object = index;
      Optional<PagedCurve> paged = read(likelyNewest);
      if (paged.isEmpty()
          && likelyNewest > 0
          && Assessor.hasWithdrawn(withdrawals, curve, curve.size, asOf)) {
        paged = read(0);
      }
      totals.clear();
      paged.ifPresentOrElse(this::addPages, () -> totals.add(curve));
      if (paged.isEmpty() && totals.newestPrimary >= 0) {
        long newest = curve.exposureId[totals.newestPrimary];
        paged = newest < curve.firstAlertExposure() ? read(newest) : paged;
        likelyNewest = curve.size > SHORT_ROWS ? curve.exposureId[curve.size - SHORT_ROWS] : 0;
      }
      if (totals.detections > 0) {
        setTotals();
      }
      if (totals.newestPrimary >= 0) {
        setAlert(
            objectId,
            paged.isEmpty() ? totals.newestPrimary : totals.newestPrimary % PAGE_ROWS,
            paged);
      }
    }

    /** Only the rows from an exposure on get their records and extras, which cost the most. */
    private Optional<PagedCurve> read(long wholeFrom) {
      curve.startObject(wholeFrom, asOf);
      return curves.read(object, curve);
    }

    /** It ends on the page that has the newest primary alert. */
    private void addPages(PagedCurve paged) {
      LongArrayList afterIds = new LongArrayList();
      do {
        afterIds.add(afterIds.isEmpty() ? 0 : curve.id(PAGE_ROWS - 1));
        turnTo(paged, afterIds.topLong());
        totals.add(curve);
      } while (curve.size == PAGE_ROWS);
      turnTo(paged, afterIds.getLong(totals.newestPrimary / PAGE_ROWS));
    }

    private void turnTo(PagedCurve paged, long afterId) {
      curve.startObject(0, asOf);
      curve.add(paged.page(afterId, asOf, PAGE_ROWS), 0);
    }

    private void setTotals() {
      set(ObjectSchema.N_DETECTIONS, totals.detections);
      set(ObjectSchema.N_NIGHTS, totals.nights());
      set(ObjectSchema.FIRST_MJD, cellOf(totals.firstMjd));
      set(ObjectSchema.LAST_MJD, cellOf(totals.lastMjd));
      set(ObjectSchema.LAST_BAND, totals.lastBand);
      set(ObjectSchema.LAST_FLUX, cellOf(totals.bands[totals.lastBand].lastFlux));
      for (int code = 0; code < totals.bands.length; code++) {
        CurveTotals.OfBand band = totals.bands[code];
        if (band.detections > 0) {
          set(ofBand(code, ObjectSchema.COUNT), band.detections);
          set(ofBand(code, ObjectSchema.LAST), cellOf(band.lastFlux));
          set(ofBand(code, ObjectSchema.MIN), cellOf(band.lowest));
          set(ofBand(code, ObjectSchema.MAX), cellOf(band.highest));
          set(ofBand(code, ObjectSchema.MEAN), cellOf((float) (band.sum / band.measured)));
        }
        if (totals.detections > LONGEST_SHORT) {
          set(ObjectSchema.sumOf(code), Double.doubleToLongBits(band.sum));
          set(ObjectSchema.unmeasuredOf(code), band.detections - band.measured);
        }
      }
    }

    /** Sets what the alert of this row of the curve said, when it was sent. */
    private void setAlert(long objectId, int row, Optional<PagedCurve> paged) {
      long exposureId = curve.exposureId[row];
      Recipe recipe = Recipe.of(recipes.applyAsInt(exposureId));
      Assessor assessor = assessors.get(recipe.version() - 1);
      Vector anchor = assessor.startObject(objectId);
      // It lacks the last limit, so a long curve must not remember it for the alert itself.
      Assessment alert =
          paged.isPresent()
              ? assessor.readPages(paged.get(), exposureId)
              : assessor.of(curve, curve.firstRowOf(exposureId), Optional.empty());
      DetectionCodec.Reader detection = curve.reader(row);
      detection.next();
      float score =
          (recipe.isFirst() ? Score.RECIPE_1 : Score.RECIPE_2)
              .of(
                  Exposure.strength(detection.flux(), detection.fluxErr()),
                  detection.flags(),
                  (float) anchor.separationArcsec(Vector.of(detection.ra(), detection.dec())),
                  alert.flaggedShare(),
                  alert.summary());
      set(ObjectSchema.SCORE, cellOf(score));
      set(ObjectSchema.OUTBURST, cellOf(alert.outburst()));
      set(ObjectSchema.RISE_30, cellOf(detection.flux() - alert.summary().flux30DaysAgo()));
      set(ObjectSchema.RISE_180, cellOf(detection.flux() - alert.summary().flux180DaysAgo()));
      setDeclared(row);
    }

    private void setDeclared(int row) {
      for (ExtraCells extras = curve.extras.cells(row); extras.next(); ) {
        setDeclared(extras);
      }
    }

    private void setDeclared(ExtraCells extra) {
      int column = ObjectSchema.ofDeclared(extra.number());
      switch (extra.type()) {
        case FLOAT -> set(column, cellOf(Float.intBitsToFloat((int) extra.bits())));
        case DOUBLE -> set(column, cellOf(Double.longBitsToDouble(extra.bits())));
        case BOOLEAN, INT, LONG -> {
          set(column, extra.bits());
          if (extra.bits() == ObjectRows.NULL) {
            int marks = FIRST_MARKS + extra.number() / Long.SIZE;
            cells[marks - FIRST_SUMS][object] |= 1L << extra.number();
          }
        }
      }
    }

    private void set(int column, long cell) {
      cells[column - FIRST_SUMS][object] = cell;
    }
  }
}
