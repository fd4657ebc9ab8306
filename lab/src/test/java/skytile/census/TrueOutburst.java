package skytile.census;

import java.util.SplittableRandom;

/**
 * A young star's rise, plateau and slow decline. The rise is straight in magnitudes or S-shaped,
 * and either way has half of its magnitudes behind it at half of its time.
 */
record TrueOutburst(
    double onsetDay, double riseDays, double amplitudeMag, boolean sShaped, double plateauDays) {

  /** It starts after the survey's first year, and peaks before the survey's end. */
  static TrueOutburst draw(SplittableRandom random) {
    return new TrueOutburst(
        random.nextDouble(365, CensusVisit.DAYS - 200),
        random.nextDouble(20, 200),
        random.nextDouble(1, 4),
        random.nextBoolean(),
        Curves.logUniform(random, 30, 3000));
  }

  double brighteningMag(double day) {
    double x = Math.clamp((day - onsetDay) / riseDays, 0, 1);
    double declineDays = Math.max(0, day - peakDay() - plateauDays);
    return amplitudeMag
        * (sShaped ? x * x * (3 - 2 * x) : x)
        * Math.exp(-declineDays / (2 * riseDays));
  }

  double halfMagDay() {
    return onsetDay + riseDays / 2;
  }

  /** When half of the added flux has come, which is later than half of the magnitudes. */
  double halfFluxDay() {
    double y = 2.5 * Math.log10((1 + Math.pow(10, 0.4 * amplitudeMag)) / 2) / amplitudeMag;
    return onsetDay + riseDays * (sShaped ? 0.5 - Math.sin(Math.asin(1 - 2 * y) / 3) : y);
  }

  double peakDay() {
    return onsetDay + riseDays;
  }
}
