package skytile.census;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** One exposure of one field. Days count from the survey's start; bands index "ugrizy". */
record CensusVisit(double day, int field, int band, double skyNoise) {
  static final double START_MJD = 61_400;
  static final int DAYS = 1461;
  static final int FIELDS = 6;

  private static final double YEAR = 365.25;
  private static final double[] DEPTH_MAG = {23.8, 24.5, 24.0, 23.4, 22.7, 22.0};
  private static final int[][] BAND_PAIRS = {
    {0, 1}, {0, 2}, {1, 2}, {2, 3}, {2, 3}, {2, 3}, {3, 4}, {3, 4}, {4, 5}, {4, 5}, {5, 5}
  };

  /** Each field is up for 180 to 255 days a year, and gets a pair of visits one night in three. */
  static List<CensusVisit> schedule(SplittableRandom random) {
    List<CensusVisit> visits = new ArrayList<>();
    for (int field = 0; field < FIELDS; field++) {
      for (int night = 0; night < DAYS; night++) {
        boolean up = (night + field * YEAR / FIELDS) % YEAR < 180 + 15 * field;
        if (up && random.nextInt(3) == 0) {
          double day = night + random.nextDouble(0.02, 0.35);
          double weatherMag = random.nextGaussian(0, 0.35);
          for (int band : BAND_PAIRS[random.nextInt(BAND_PAIRS.length)]) {
            visits.add(
                new CensusVisit(day, field, band, Curves.flux(DEPTH_MAG[band] + weatherMag) / 5));
            day += 0.023;
          }
        }
      }
    }
    visits.sort(Comparator.comparingDouble(CensusVisit::day));
    return visits;
  }
}
