package skytile.alert;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.commons.lang3.ArrayFill;

/** The scalar fields of some alerts, as arrays that nobody changes. Safe on any thread. */
public final class AlertColumns {
  private final Map<AlertField, long[]> longs;
  private final Map<AlertField, double[]> doubles;
  private final int size;
  private final DeclaredValues declared;
  private final PreviousDetections.Columns previous;
  private final Map<String, double[]> derived = new ConcurrentHashMap<>();
  private final Optional<Object> identity;

  private AlertColumns(
      Map<AlertField, long[]> longs,
      Map<AlertField, double[]> doubles,
      DeclaredValues declared,
      PreviousDetections.Columns previous,
      int size,
      Optional<Object> identity) {
    this.identity = identity;
    this.previous = previous;
    this.declared = declared;
    this.longs = longs;
    this.doubles = doubles;
    this.size = size;
  }

  public static AlertColumns of(
      Map<AlertField, long[]> longs, Map<AlertField, double[]> doubles, int size) {
    return of(longs, doubles, DeclaredValues.NONE, size);
  }

  public static AlertColumns of(
      Map<AlertField, long[]> longs,
      Map<AlertField, double[]> doubles,
      DeclaredValues declared,
      int size) {
    return new AlertColumns(
        longs,
        doubles,
        declared,
        (_, _) -> ArrayFill.fill(new double[size], Double.NaN),
        size,
        Optional.empty());
  }

  /** The same alerts with their previous detections, which are otherwise all null. */
  public AlertColumns with(PreviousDetections.Columns itsPrevious) {
    return new AlertColumns(longs, doubles, declared, itsPrevious, size, identity);
  }

  /** The same, for alerts that may be decoded again. Each decoding gets the same small object. */
  public AlertColumns knownAs(Object same) {
    return new AlertColumns(longs, doubles, declared, previous, size, Optional.of(same));
  }

  /** If present, what is dear to work out may be cached under it, to outlast these columns. */
  public Optional<Object> identity() {
    return identity;
  }

  /** A value of the previous detection in a band. */
  public double[] previous(PreviousDetections.Value value, int band) {
    return derived(value.fieldName() + band, () -> previous.of(value, band));
  }

  /** The same in each alert's own band, which must be among the fields. */
  public double[] previous(PreviousDetections.Value value) {
    long[] bands = longs(AlertField.BAND);
    return derived(
        value.fieldName(),
        () -> {
          double[][] byBand = new double[Past.BANDS][];
          double[] own = new double[size];
          for (int row = 0; row < size; row++) {
            int band = (int) bands[row];
            byBand[band] = byBand[band] == null ? previous.of(value, band) : byBand[band];
            own[row] = byBand[band][row];
          }
          return own;
        });
  }

  /** All of the survey's own columns, whichever fields were wanted. */
  public DeclaredValues declared() {
    return declared;
  }

  public int size() {
    return size;
  }

  /**
   * A field that is never null: flags are unsigned, a boolean is 0 or 1, and a band is its code.
   */
  public long[] longs(AlertField field) {
    return Objects.requireNonNull(longs.get(field), field.fieldName());
  }

  /** A field that {@link AlertField#mayBeNull may be null}, with floats widened. */
  public double[] doubles(AlertField field) {
    return Objects.requireNonNull(doubles.get(field), field.fieldName());
  }

  /**
   * A column that is worked out from the fields once, however many filters want it. The supplier
   * must not ask for another derived column.
   */
  public double[] derived(String name, Supplier<double[]> compute) {
    double[] known = derived.get(name); // which never waits, as computeIfAbsent may
    return known != null ? known : derived.computeIfAbsent(name, _ -> compute.get());
  }
}
