package skytile.survey;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.log;

import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import skytile.exposure.Column;
import skytile.exposure.Extras;
import skytile.exposure.ExtrasBuffer;

/**
 * What an imaging pipeline says of its detections beside their fluxes, with the mistakes that one
 * makes. These draw on random numbers of their own, so that they change no other value of a seed.
 */
public final class PipelineColumns {
  /** In the order of a row's extras. */
  public static final List<Column> ALL =
      Column.parseAll("reliability:float:history,templateFlux:float,ssObjectId:long");

  private static final long STREAM = 0x636f6c756d6e73L;

  /** A template is a stack of ten visits. */
  private static final double TEMPLATE_NOISE_NJY = Camera.SKY_NOISE_NJY / Math.sqrt(10);

  private static final double NO_TEMPLATE_SHARE = 0.02;
  private static final double BLENDED_SHARE = 0.05;
  private static final double HOSTLESS_SHARE = 0.2;

  /** Catalogs know half of the asteroids that are this faint, and more of the brighter. */
  private static final double HALF_KNOWN_NJY = 150;

  private static final double MISSED_MATCH_SHARE = 0.02;
  private static final double CHANCE_MATCH_SHARE = 0.001;

  private PipelineColumns() {}

  static Extras of(long exposureId, List<SimulatedDetection> detections) {
    ExtrasBuffer extras = new ExtrasBuffer();
    for (int at = 0; at < detections.size(); at++) {
      int row = at;
      SimulatedDetection seen = detections.get(row);
      long seed = Seeds.of(seen.sourceId(), STREAM);
      SplittableRandom traits = new SplittableRandom(seed);
      SplittableRandom luck = new SplittableRandom(Seeds.of(seed, exposureId));
      extras.put(row, 0, ALL.get(0), bits(reliability(seen, traits, luck)));
      OptionalLong asteroid = ssObjectId(seen, traits, luck);
      SplittableRandom place = seen.kind() == SourceKind.ASTEROID ? luck : traits;
      templateFlux(seen, place).ifPresent(flux -> extras.put(row, 1, ALL.get(1), bits(flux)));
      asteroid.ifPresent(id -> extras.put(row, 2, ALL.get(2), id));
    }
    return extras.build();
  }

  private static long bits(double value) {
    return Float.floatToIntBits((float) value);
  }

  /** A classifier is surer of bright sources, and half of its error returns with the source. */
  private static double reliability(
      SimulatedDetection seen, SplittableRandom traits, SplittableRandom luck) {
    double evidence = 2 + 0.8 * log(Math.abs(seen.flux()) / seen.fluxErr() / 5);
    double logOdds =
        (seen.kind().isArtefact() ? -evidence : evidence)
            + traits.nextGaussian()
            + luck.nextGaussian();
    return 1 / (1 + exp(-logOdds));
  }

  /** A match with known orbits, which misses some, and now and then takes a star for one. */
  private static OptionalLong ssObjectId(
      SimulatedDetection seen, SplittableRandom traits, SplittableRandom luck) {
    if (seen.kind() == SourceKind.ASTEROID) {
      double flux = seen.kind().scale(new SplittableRandom(seen.sourceId()));
      boolean isKnown = traits.nextDouble() < flux / (flux + HALF_KNOWN_NJY);
      long id = traits.nextLong(1, Integer.MAX_VALUE);
      if (isKnown && luck.nextDouble() >= MISSED_MATCH_SHARE) {
        return OptionalLong.of(id);
      }
    }
    return luck.nextDouble() < CHANCE_MATCH_SHARE
        ? OptionalLong.of(luck.nextLong(1, Integer.MAX_VALUE))
        : OptionalLong.empty();
  }

  /** The light at that place in the template, which is noisy, has holes, and blends neighbours. */
  private static OptionalDouble templateFlux(SimulatedDetection seen, SplittableRandom traits) {
    double scale = seen.kind().scale(new SplittableRandom(seen.sourceId()));
    double own =
        switch (seen.kind()) {
          case LONG_PERIOD, OUTBURST -> scale;
          case VARIABLE -> scale / traits.nextDouble(0.02, 0.5);
          case FLARE_STAR -> scale * traits.nextDouble(1, 10);
          case RESIDUAL -> scale * traits.nextDouble(100, 1000);
          case SUPERNOVA ->
              traits.nextDouble() < HOSTLESS_SHARE ? 0 : 300 * exp(traits.nextGaussian(0, 1.5));
          case ASTEROID, COSMIC_RAY, NOISE -> 0;
        };
    double neighbour = traits.nextDouble() < BLENDED_SHARE ? SourceKind.powerLaw(traits, 1000) : 0;
    double flux = (own + neighbour) * traits.nextGaussian(1, 0.02);
    return traits.nextDouble() < NO_TEMPLATE_SHARE
        ? OptionalDouble.empty()
        : OptionalDouble.of(traits.nextGaussian(flux, TEMPLATE_NOISE_NJY));
  }
}
