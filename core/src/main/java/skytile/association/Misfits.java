package skytile.association;

/**
 * For some detections that have a candidate, the squared gap to the nearest centroid, over the
 * pair's widening. They are grouped by chip.
 *
 * @param starts the first of each chip from {@code firstChip} on, and then their number
 * @param grades for each value, its detection's grade of strength, or {@link #UNGRADED}. Release
 *     4.1 sends none, and only {@link Rule#BY_AGE} reads them
 */
public record Misfits(int firstChip, int[] starts, double[] values, byte[] grades) {
  /** A pair whose object has fewer detections is too often chance, and gets no grade. */
  static final int GRADED_FROM_COUNT = 3;

  static final byte UNGRADED = -1;

  int start(int chip) {
    return starts[Math.clamp(chip - (long) firstChip, 0, starts.length - 1)];
  }
}
