package skytile.association;

/**
 * For some detections that have a candidate, the squared gap to the nearest centroid, over the
 * pair's widening. They are grouped by chip.
 *
 * @param starts the first of each chip from {@code firstChip} on, and then their number
 */
public record Misfits(int firstChip, int[] starts, double[] values) {
  int start(int chip) {
    return starts[Math.clamp(chip - (long) firstChip, 0, starts.length - 1)];
  }
}
