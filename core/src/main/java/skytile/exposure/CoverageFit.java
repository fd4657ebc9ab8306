package skytile.exposure;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;

/**
 * Checks that a coverage lies where its exposure does. Corners that were written in another order
 * or unit can still make a valid chip, which would give limits for sky that was never seen.
 */
final class CoverageFit {
  /** So many rows settle nearly every exposure, which keeps the check out of an upload's time. */
  private static final int SAMPLE = 256;

  /** A prime above any count of rows, so that its multiples visit each row once, well spread. */
  private static final long STEP = 2_654_435_761L;

  private CoverageFit() {}

  /**
   * Why the outlines cannot be of this exposure: over half of its detections lie outside them.
   *
   * @param unread the chips whose outlines could not be read, and whose detections are no evidence
   */
  static Optional<String> misfit(
      Exposure exposure, Collection<Coverage.Chip> chips, BitSet unread) {
    if (chips.isEmpty()) {
      return Optional.empty();
    }
    List<Quadrilateral> outlines = chips.stream().map(Coverage.Chip::outline).toList();
    int size = exposure.size();
    int sample = Math.min(size, SAMPLE);
    if (4 * missed(exposure, outlines, unread, IntStream.range(0, sample)) <= sample) {
      return Optional.empty();
    }
    long missed = missed(exposure, outlines, unread, IntStream.range(0, size).parallel());
    return 2 * missed <= size
        ? Optional.empty()
        : Optional.of(
            ("%s of the %s detections lie outside all chips of the coverage; check that it is this"
                    + " exposure's, with the corners as ra1, dec1 to ra4, dec4 in degrees")
                .formatted(missed, size));
  }

  private static long missed(
      Exposure exposure, List<Quadrilateral> outlines, BitSet unread, IntStream steps) {
    return steps
        .map(step -> (int) (step * STEP % exposure.size()))
        .filter(row -> !unread.get(Ids.chipOf(exposure.keys()[row])))
        .mapToObj(row -> Vector.of(exposure.ra()[row], exposure.dec()[row]))
        .filter(place -> outlines.stream().noneMatch(outline -> outline.contains(place)))
        .count();
  }
}
