package skytile.exposure;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * All that a telescope says of some detections of one exposure: the core columns, and the extras.
 * Batches, exposures and slices hold such rows, and only this class moves them from one to the
 * next. Nobody changes them once they are shared.
 *
 * @param keys as {@link Ids#key} makes them
 */
public record DetectionRows(
    int[] keys,
    double[] ra,
    double[] dec,
    float[] flux,
    float[] fluxErr,
    int[] flags,
    Extras extras) {
  /** What one takes in the core columns. */
  public static final int CORE_BYTES = 32;

  /** Rows of zeros and nulls, which the caller fills in. */
  public static DetectionRows blank(int size) {
    return new DetectionRows(
        new int[size],
        new double[size],
        new double[size],
        new float[size],
        new float[size],
        new int[size],
        Extras.NONE);
  }

  public int size() {
    return keys.length;
  }

  public DetectionRows with(Extras other) {
    return new DetectionRows(keys, ra, dec, flux, fluxErr, flags, other);
  }

  /** With blank rows added, while it is being filled. */
  DetectionRows grownTo(int size) {
    return new DetectionRows(
        Arrays.copyOf(keys, size),
        Arrays.copyOf(ra, size),
        Arrays.copyOf(dec, size),
        Arrays.copyOf(flux, size),
        Arrays.copyOf(fluxErr, size),
        Arrays.copyOf(flags, size),
        extras);
  }

  /** The rows with these indices, in their order. */
  public DetectionRows select(int[] order) {
    return gather(new DetectionRows[] {this}, order.length, _ -> 0, row -> order[row]);
  }

  /** All the rows of these parts, by rising key. */
  public static DetectionRows byKey(List<DetectionRows> parts) {
    DetectionRows all = join(parts.toArray(DetectionRows[]::new));
    int[] order = IntStream.range(0, all.size()).toArray();
    IntArrays.radixSortIndirect(order, all.keys, false);
    return all.select(order);
  }

  /** All the rows of each source in turn. */
  static DetectionRows join(DetectionRows[] sources) {
    int size = Arrays.stream(sources).mapToInt(DetectionRows::size).sum();
    int[] from = new int[size];
    int[] starts = new int[sources.length + 1];
    for (int source = 0; source < sources.length; source++) {
      starts[source + 1] = starts[source] + sources[source].size();
      Arrays.fill(from, starts[source], starts[source + 1], source);
    }
    return gather(sources, size, row -> from[row], row -> row - starts[from[row]]);
  }

  /** So many rows. The functions say from which source each is taken, and at which index. */
  static DetectionRows gather(
      DetectionRows[] sources, int size, IntUnaryOperator from, IntUnaryOperator at) {
    DetectionRows out = blank(size);
    Stripe.of(size).forEach(stripe -> out.fill(stripe, sources, from, at));
    return out.withExtrasOf(sources, from, at);
  }

  /**
   * As {@link #select} for each of the orders, which together have every index once. It reads the
   * rows in sequence. Neighbours go to few places, so that is several times faster.
   */
  public List<DetectionRows> deal(int[][] orders) {
    int[] hands = new int[size()];
    int[] places = new int[size()];
    DetectionRows[] out = new DetectionRows[orders.length];
    Stripe.each(orders.length, size())
        .forEach(
            hand -> {
              int[] order = orders[hand];
              out[hand] =
                  blank(order.length)
                      .withExtrasOf(new DetectionRows[] {this}, _ -> 0, row -> order[row]);
              for (int place = 0; place < order.length; place++) {
                hands[order[place]] = hand;
                places[order[place]] = place;
              }
            });
    Stripe.of(size())
        .forEach(
            stripe -> {
              for (int row = stripe.from(); row < stripe.to(); row++) {
                out[hands[row]].copy(places[row], this, row);
              }
            });
    return List.of(out);
  }

  private DetectionRows withExtrasOf(
      DetectionRows[] sources, IntUnaryOperator from, IntUnaryOperator at) {
    if (Arrays.stream(sources).allMatch(source -> source.extras.isEmpty())) {
      return this;
    }
    int size = size();
    int bytes = 0;
    for (int row = 0; row < size; row++) {
      bytes = Math.addExact(bytes, sources[from.applyAsInt(row)].extras.length(at.applyAsInt(row)));
    }
    ExtrasBuffer extras = new ExtrasBuffer(bytes);
    for (int row = 0; row < size; row++) {
      extras.add(row, sources[from.applyAsInt(row)].extras, at.applyAsInt(row));
    }
    return with(extras.build());
  }

  private void fill(
      Stripe stripe, DetectionRows[] sources, IntUnaryOperator from, IntUnaryOperator at) {
    for (int row = stripe.from(); row < stripe.to(); row++) {
      copy(row, sources[from.applyAsInt(row)], at.applyAsInt(row));
    }
  }

  private void copy(int row, DetectionRows source, int index) {
    keys[row] = source.keys[index];
    ra[row] = source.ra[index];
    dec[row] = source.dec[index];
    flux[row] = source.flux[index];
    fluxErr[row] = source.fluxErr[index];
    flags[row] = source.flags[index];
  }
}
