package skytile.survey;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;
import static java.lang.StrictMath.sin;

import java.util.SplittableRandom;

/** What a simulated source truly is, and how its flux differs from the template's. */
public enum SourceKind {
  /** A periodic star, with a period of hours to weeks. */
  VARIABLE(0.50, 0.04),
  /** A quiet star that flares for less than a night. */
  FLARE_STAR(0.12, 0.04),
  /** A pulsating giant: as large a rise as an outburst, and as slow, but it comes back down. */
  LONG_PERIOD(0.02, 0.08),
  /** A flickering young star that once brightens by 1 to 4 magnitudes over 20 to 200 days. */
  OUTBURST(0.01, 0.04),
  SUPERNOVA(0.20, 0.04),
  /** Drifts by 5 to 40 arcsec an hour. */
  ASTEROID(0.05, 0.10),
  /** What subtraction leaves of a bright, constant star. It comes back, but not in one place. */
  RESIDUAL(0.06, 0.55),
  COSMIC_RAY(0.02, 0.70),
  /** A peak of noise that just passes the threshold. */
  NOISE(0.02, 0.15);

  private static final SourceKind[] ALL = values();
  private static final double LN_FLUX_PER_MAG = 0.4 * log(10);
  private static final double VARIABLE_NJY = 700;
  private static final double ASTEROID_NJY = 800;
  private static final double STAR_NJY = 3000;

  private final double share;
  private final double flaggedShare;

  SourceKind(double share, double flaggedShare) {
    this.share = share;
    this.flaggedShare = flaggedShare;
  }

  public boolean isArtefact() {
    return this == RESIDUAL || isOneOff();
  }

  boolean isOneOff() {
    return this == COSMIC_RAY || this == NOISE;
  }

  /** How often the imaging pipeline would flag it: some real sources too, and not all artefacts. */
  double flaggedShare() {
    return flaggedShare;
  }

  static SourceKind draw(double uniform) {
    double left = uniform;
    for (SourceKind kind : ALL) {
      left -= kind.share;
      if (left < 0) {
        return kind;
      }
    }
    return NOISE;
  }

  /**
   * The true difference flux in nJy, on a day counted from the survey's start.
   *
   * @param traits random numbers that are the same at every visit
   * @param luck random numbers that differ at each
   */
  double flux(SplittableRandom traits, SplittableRandom luck, double day) {
    return switch (this) {
      case VARIABLE -> powerLaw(traits, VARIABLE_NJY) * wave(traits, day, 0.2, 30);
      case FLARE_STAR -> luck.nextDouble() < 0.04 ? powerLaw(luck, 900) : 0;
      case LONG_PERIOD ->
          brightened(traits, traits.nextDouble(1, 4) / 2 * wave(traits, day, 100, 600));
      case OUTBURST -> {
        double risen = (day - traits.nextDouble(-100, 700)) / traits.nextDouble(20, 200);
        double mags = traits.nextDouble(1, 4) * Math.clamp(risen, 0, 1);
        yield brightened(traits, mags + 0.1 * luck.nextGaussian());
      }
      case SUPERNOVA -> {
        double age = (day - traits.nextDouble(-200, 1300)) / traits.nextDouble(10, 25);
        yield age <= 0 ? 0 : powerLaw(traits, 900) * age * exp(1 - age);
      }
      case ASTEROID -> powerLaw(traits, ASTEROID_NJY) * (1 + 0.2 * luck.nextGaussian());
      case RESIDUAL -> Math.min(powerLaw(traits, 450), 5000) * luck.nextGaussian();
      case COSMIC_RAY -> powerLaw(luck, 900);
      case NOISE -> (luck.nextBoolean() ? 1 : -1) * 5.3 * Camera.SKY_NOISE_NJY;
    };
  }

  /**
   * How bright a source with these traits is, in nJy, as {@link #flux} draws it: a variable's
   * amplitude, an asteroid's mean, and the flux at rest of a star that rises by magnitudes.
   */
  double scale(SplittableRandom traits) {
    return switch (this) {
      case VARIABLE, FLARE_STAR, RESIDUAL -> powerLaw(traits, VARIABLE_NJY);
      case ASTEROID -> powerLaw(traits, ASTEROID_NJY);
      case LONG_PERIOD, OUTBURST -> {
        // Three traits of the rise come first.
        for (int drawn = 0; drawn < 3; drawn++) {
          traits.nextDouble();
        }
        yield powerLaw(traits, STAR_NJY);
      }
      case SUPERNOVA, COSMIC_RAY, NOISE -> 0;
    };
  }

  /** Faint ones are commoner: half are under twice the least. */
  static double powerLaw(SplittableRandom random, double least) {
    return least / random.nextDouble(0.002, 1);
  }

  private static double wave(SplittableRandom traits, double day, double minDays, double maxDays) {
    double periodDays = exp(traits.nextDouble(log(minDays), log(maxDays)));
    return sin(2 * Math.PI * (day / periodDays + traits.nextDouble()));
  }

  private static double brightened(SplittableRandom traits, double mags) {
    return powerLaw(traits, STAR_NJY) * (exp(LN_FLUX_PER_MAG * mags) - 1);
  }
}
