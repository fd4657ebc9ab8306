package skytile.survey;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import skytile.exposure.Coverage;
import skytile.sky.Vector;

/**
 * One opening of the shutter, which measures sources with noise and reports those over 5 sigma.
 *
 * @param day days since the survey's start
 * @param seeing 1 on an average night; it scales the noise of fluxes and of positions
 */
record SimulatedVisit(long seed, TangentPlane pointing, double day, double seeing) {
  private static final double THRESHOLD_SIGMA = 5;
  private static final double TWIN_SHARE = 0.003;

  Coverage coverage() {
    return Camera.coverage(pointing, THRESHOLD_SIGMA * Camera.SKY_NOISE_NJY * seeing);
  }

  /** Reports a source at an offset in a plane: not at all, once, or now and then twice. */
  void measure(
      long sourceId,
      SourceKind kind,
      TangentPlane plane,
      double eastArcsec,
      double northArcsec,
      Consumer<SimulatedDetection> out) {
    if (chip(plane.direction(eastArcsec, northArcsec)) < 0) {
      return;
    }
    SplittableRandom luck = new SplittableRandom(Seeds.of(seed, sourceId));
    double trueFlux = kind.flux(new SplittableRandom(sourceId), luck, day);
    double skyNoise = Camera.SKY_NOISE_NJY * seeing;
    double fluxErr = Math.sqrt(skyNoise * skyNoise + 4 * Math.abs(trueFlux));
    for (int reports = luck.nextDouble() < TWIN_SHARE ? 2 : 1; reports > 0; reports--) {
      double flux = trueFlux + fluxErr * luck.nextGaussian();
      double snr = Math.abs(flux) / fluxErr;
      if (snr < THRESHOLD_SIGMA) {
        return;
      }
      double scatterArcsec = kind == SourceKind.RESIDUAL ? 0.5 : 0.03 + 0.6 * seeing / snr;
      Vector seen =
          plane.direction(
              eastArcsec + scatterArcsec * luck.nextGaussian(),
              northArcsec + scatterArcsec * luck.nextGaussian());
      int flags = luck.nextDouble() < kind.flaggedShare() ? 1 << luck.nextInt(4) : 0;
      int chip = chip(seen);
      if (chip >= 0) {
        out.accept(
            new SimulatedDetection(
                sourceId, kind, chip, seen.position(), (float) flux, (float) fluxErr, flags));
      }
    }
  }

  private int chip(Vector direction) {
    return Camera.chip(pointing.eastArcsec(direction), pointing.northArcsec(direction));
  }
}
