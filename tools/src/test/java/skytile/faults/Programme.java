package skytile.faults;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.survey.SimulatedSurvey;

/**
 * What a soak's telescope observes: a survey and, for long histories, a small deep field. The first
 * {@code past} exposures are all of that field, and after them one in six is.
 *
 * @param past 0 for the survey alone
 */
record Programme(SimulatedSurvey survey, int past) {
  private static final int ROUND = 6;
  private static final int STARS_A_SIDE = 20;
  private static final double SPACING_DEG = 0.05;
  private static final double SCATTER_DEG = 0.1 / 3600;

  Exposure exposure(long id) {
    if (id <= past) {
      return deep(id, SimulatedSurvey.FIRST_MJD - 1 - past + id);
    }
    long rounds = past == 0 ? 0 : (id - past) / ROUND;
    Exposure seen = survey.observe(id - past - rounds).exposure();
    return past > 0 && (id - past) % ROUND == 0
        ? deep(id, seen.mjd())
        : new Exposure(
                id,
                seen.mjd(),
                seen.band(),
                seen.keys(),
                seen.ra(),
                seen.dec(),
                seen.flux(),
                seen.fluxErr(),
                seen.flags())
            .with(seen.coverage());
  }

  private static Exposure deep(long id, double mjd) {
    SplittableRandom random = new SplittableRandom(id);
    int stars = STARS_A_SIDE * STARS_A_SIDE;
    double[] ra = new double[stars];
    double[] dec = new double[stars];
    float[] flux = new float[stars];
    float[] fluxErr = new float[stars];
    for (int star = 0; star < stars; star++) {
      int line = star / STARS_A_SIDE;
      ra[star] = random.nextGaussian(180 + star % STARS_A_SIDE * SPACING_DEG, SCATTER_DEG);
      dec[star] = random.nextGaussian(20 + line * SPACING_DEG, SCATTER_DEG);
      flux[star] = (float) random.nextGaussian(5000, 1500);
      fluxErr[star] = (float) random.nextDouble(150, 250);
    }
    int[] keys = IntStream.range(0, stars).toArray();
    return new Exposure(id, mjd, Band.parse("r"), keys, ra, dec, flux, fluxErr, new int[stars]);
  }
}
