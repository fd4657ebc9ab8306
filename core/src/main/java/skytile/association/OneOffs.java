package skytile.association;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How densely the objects with a single detection lie about an exposure's detections, and how old
 * they are. Most are junk, and they pile up for as long as a field is visited.
 *
 * <p>Age is a rank among them, and not a time. So it means the same at any cadence, and needs only
 * the order of exposure ids.
 *
 * @param densities for each chip from 0 on, in a square unit of length
 * @param ageMarks rising exposure ids. Half of the one-offs are later than the first at most, a
 *     quarter later than the second, and so on. It is empty if there are too few to tell
 */
public record OneOffs(double[] densities, long[] ageMarks) {
  private static final int AGE_MARKS = 7;

  /** Areas are added up in whole parts of a square unit, so that their order does not matter. */
  private static final double AREA_PARTS = 1024;

  /**
   * What some detections have about them. The first three have a sum for each chip from 0 on.
   *
   * @param areas in which the one-offs were counted
   * @param exposures that of one one-off, for each detection that counts any
   */
  public record Census(long[] detections, long[] oneOffs, long[] areas, long[] exposures) {
    static Census of(PairedRows paired, BitSet leftOut) {
      Detections rows = paired.detections();
      Candidates candidates = paired.candidates();
      int chips = IntStream.range(0, rows.size()).map(rows::chip).max().orElse(-1) + 1;
      long[] detections = new long[chips];
      long[] oneOffs = new long[chips];
      long[] areas = new long[chips];
      LongArrayList exposures = new LongArrayList();
      for (int at = leftOut.nextClearBit(0); at < rows.size(); at = leftOut.nextClearBit(at + 1)) {
        int count = candidates.oneOffs(at);
        detections[rows.chip(at)]++;
        oneOffs[rows.chip(at)] += count;
        areas[rows.chip(at)] += (long) Math.rint(candidates.area(at) * AREA_PARTS);
        if (count > 0) {
          exposures.add(candidates.exposureOfLastOneOff(at));
        }
      }
      return new Census(detections, oneOffs, areas, exposures.toLongArray());
    }
  }

  static OneOffs of(List<Census> pieces, int chips) {
    Census all = new Census(new long[chips], new long[chips], new long[chips], new long[0]);
    for (Census piece : pieces) {
      for (int chip = 0; chip < piece.detections.length; chip++) {
        all.detections[chip] += piece.detections[chip];
        all.oneOffs[chip] += piece.oneOffs[chip];
        all.areas[chip] += piece.areas[chip];
      }
    }
    double ofWhole = density(Arrays.stream(all.oneOffs).sum(), Arrays.stream(all.areas).sum());
    double[] densities = new double[chips];
    Arrays.setAll(
        densities,
        chip ->
            all.detections[chip] < Calibration.ENOUGH
                ? ofWhole
                : density(all.oneOffs[chip], all.areas[chip]));
    return new OneOffs(
        densities,
        marks(Chunks.join(pieces.stream().map(Census::exposures).toArray(long[][]::new))));
  }

  private static double density(long oneOffs, long areaParts) {
    return oneOffs / ((areaParts + 1) / AREA_PARTS);
  }

  private static long[] marks(long[] exposures) {
    if (exposures.length < Calibration.ENOUGH) {
      return new long[0];
    }
    Sample sample = new Sample(Arrays.stream(exposures).asDoubleStream().toArray());
    return IntStream.rangeClosed(1, AGE_MARKS)
        .mapToLong(mark -> (long) sample.at(sample.size() - 1 - (sample.size() >> mark)))
        .toArray();
  }

  /** About one in so many of the one-offs is as recent as this exposure. It is a power of two. */
  int freshness(long exposureId) {
    int later = 0;
    for (long mark : ageMarks) {
      later += exposureId > mark ? 1 : 0;
    }
    return 1 << later;
  }
}
