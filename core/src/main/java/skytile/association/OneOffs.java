package skytile.association;

import java.util.Arrays;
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
record OneOffs(double[] densities, long[] ageMarks) {
  private static final int AGE_MARKS = 7;

  /** Areas are added up in whole parts of a square unit, so that their order does not matter. */
  private static final double AREA_PARTS = 1024;

  /** Counts those about the detections, which lie on the first so many chips. */
  static OneOffs about(PairedRows paired, int chips) {
    Detections rows = paired.detections();
    Candidates candidates = paired.candidates();
    long[] detections = new long[chips];
    long[] oneOffs = new long[chips];
    long[] areas = new long[chips];
    double[] exposures = new double[rows.size()];
    int dated = 0;
    for (int at = 0; at < rows.size(); at++) {
      int count = candidates.oneOffs(at);
      detections[rows.chip(at)]++;
      oneOffs[rows.chip(at)] += count;
      areas[rows.chip(at)] += (long) Math.rint(candidates.area(at) * AREA_PARTS);
      if (count > 0) {
        exposures[dated++] = (double) candidates.exposureOfLastOneOff(at);
      }
    }
    double ofWhole = density(Arrays.stream(oneOffs).sum(), Arrays.stream(areas).sum());
    double[] densities = new double[chips];
    Arrays.setAll(
        densities,
        chip ->
            detections[chip] < Calibration.ENOUGH ? ofWhole : density(oneOffs[chip], areas[chip]));
    return new OneOffs(densities, marks(new Sample(exposures, 0, dated)));
  }

  private static double density(long oneOffs, long areaParts) {
    return oneOffs / ((areaParts + 1) / AREA_PARTS);
  }

  private static long[] marks(Sample sample) {
    if (sample.size() < Calibration.ENOUGH) {
      return new long[0];
    }
    return IntStream.rangeClosed(1, AGE_MARKS)
        .mapToLong(mark -> (long) sample.at(sample.size() - 1 - (sample.size() >> mark)))
        .toArray();
  }

  /** About one in so many of the one-offs is as recent as this exposure. It is a power of two. */
  int freshness(long exposureId) {
    int later = 0;
    for (long mark : ageMarks) {
      later += (int) ((mark - exposureId) >>> 63);
    }
    return 1 << later;
  }
}
