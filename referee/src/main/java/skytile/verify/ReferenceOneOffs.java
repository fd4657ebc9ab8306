package skytile.verify;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How dense and how recent the objects with one detection are, as one exposure sees them: step 3 of
 * docs/reference/association.md.
 */
final class ReferenceOneOffs {
  private static final double MIN_DENSITY = 0.0001;
  private static final double AREA_STEPS = 1024;
  private static final int MARKS = 7;

  private final SentExposure sent;
  private final int[] ones;
  private final double[] areas;
  private final double[] chipDensities = new double[ChipFit.CHIPS];

  /** Exposure ids, or none. */
  private final long[] marks;

  ReferenceOneOffs(SentExposure sent, List<List<Pairing>> candidates, double unit) {
    this.sent = sent;
    ones = sent.rows().map(row -> countOnes(candidates.get(row))).toArray();
    areas = sent.rows().mapToDouble(row -> area(candidates.get(row), unit)).toArray();

    Sums whole = new Sums();
    Sums[] chips = new Sums[ChipFit.CHIPS];
    Arrays.setAll(chips, _ -> new Sums());
    for (int row = 0; row < ones.length; row++) {
      whole.add(ones[row], areas[row]);
      chips[sent.chip(row)].add(ones[row], areas[row]);
    }
    Arrays.setAll(
        chipDensities,
        chip -> (chips[chip].rows < ChipFit.MIN_SAMPLE ? whole : chips[chip]).density());

    long[] lasts =
        sent.rows()
            .filter(row -> ones[row] > 0)
            .mapToLong(row -> oneOffs(candidates.get(row)).getLast().object().lastExposure)
            .sorted()
            .toArray();
    marks =
        IntStream.rangeClosed(1, lasts.length < ChipFit.MIN_SAMPLE ? 0 : MARKS)
            .mapToLong(j -> lasts[lasts.length - 1 - lasts.length / (1 << j)])
            .toArray();
  }

  double density(int row) {
    return Math.max(
        Math.max(MIN_DENSITY, chipDensities[sent.chip(row)]), (ones[row] - 2) / areas[row]);
  }

  int freshness(ReferenceObject object) {
    int freshness = 1;
    for (long mark : marks) {
      freshness *= mark < object.lastExposure ? 2 : 1;
    }
    return freshness;
  }

  private static List<Pairing> oneOffs(List<Pairing> near) {
    return near.stream().filter(each -> each.object().detections == 1).toList();
  }

  private static int countOnes(List<Pairing> near) {
    int count = oneOffs(near).size();
    return count > 0 && count == near.size() ? count - 1 : count;
  }

  private static double area(List<Pairing> near, double unit) {
    double q = ReferenceObject.MICROARCSEC / unit;
    return Math.PI * (near.size() < OddsRule.MAX_CANDIDATES ? 9 : Pairing.farthest(near) * q * q);
  }

  private static final class Sums {
    int rows;
    long ones;
    long areaSteps;

    void add(int moreOnes, double area) {
      rows++;
      ones += moreOnes;
      areaSteps += (long) Math.rint(area * AREA_STEPS);
    }

    double density() {
      return ones / ((areaSteps + 1) / AREA_STEPS);
    }
  }
}
