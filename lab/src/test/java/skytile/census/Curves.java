package skytile.census;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;

/** True light curves. Magnitudes are in r unless said otherwise, and fluxes are in nJy. */
final class Curves {
  interface Curve {
    double flux(double day, int band);
  }

  /** A band's magnitude minus r's, for each magnitude of r - i. */
  private static final double[] COLOUR = {3.2, 1.4, 0, -1, -1.5, -1.8};

  /** Hot spots, accretion and pulsation all vary more in the blue. */
  private static final double[] SWING = {1.4, 1.2, 1, 0.85, 0.75, 0.7};

  private static final double[] FLARE_CONTRAST = {60, 8, 2.5, 0.6, 0.25, 0.15};

  private Curves() {}

  static double flux(double mag) {
    return Math.pow(10, 0.4 * (31.4 - mag));
  }

  static double logUniform(SplittableRandom random, double low, double high) {
    return low * Math.pow(high / low, random.nextDouble());
  }

  /** A T Tauri star: spots that turn with it, and flickering accretion. */
  static Curve youngStar(SplittableRandom random, DoubleUnaryOperator extraMag) {
    DoubleUnaryOperator flicker =
        redNoise(random, logUniform(random, 0.03, 0.3), logUniform(random, 2, 60));
    DoubleUnaryOperator spots = pulse(random, random.nextDouble(1, 12), 0.5);
    double spotsMag = logUniform(random, 0.02, 0.3);
    return star(
        random.nextDouble(18, 23),
        random.nextDouble(0.5, 1.5),
        day ->
            flicker.applyAsDouble(day)
                + spotsMag * spots.applyAsDouble(day)
                + extraMag.applyAsDouble(day));
  }

  /** A red dwarf whose flares have a power law of sizes, and fade within the hour. */
  static Curve flareStar(SplittableRandom random) {
    Curve quiet = star(random.nextDouble(17, 22), random.nextDouble(0.9, 1.8), _ -> 0);
    double nightlyChance = logUniform(random, 0.1, 1);
    long seed = random.nextLong();
    return (day, band) -> {
      SplittableRandom night = new SplittableRandom(seed + (long) Math.floor(day));
      double age = day - Math.floor(day) - night.nextDouble(0.4);
      double size = Math.min(10, 0.05 / Math.pow(1 - night.nextDouble(), 1.1));
      boolean flaring = age >= 0 && night.nextDouble() < nightlyChance;
      double flare = flaring ? size * Math.exp(-age / logUniform(night, 0.004, 0.04)) : 0;
      return quiet.flux(day, band) * (1 + FLARE_CONTRAST[band] * flare);
    };
  }

  /** 65% like type Ia, 30% with a plateau, and 5% slow, as interacting and superluminous ones. */
  static Curve supernova(SplittableRandom random) {
    double type = random.nextDouble();
    boolean slow = type > 0.95;
    boolean plateau = !slow && type > 0.65;
    double stretch = random.nextDouble(1, 1.6);
    double rise = stretch * (slow ? random.nextDouble(30, 70) : plateau ? 8 : 18);
    double hold = plateau ? stretch * random.nextDouble(70, 110) : 0;
    double fade = stretch * (slow ? 70 : 18);
    double start = random.nextDouble(CensusVisit.DAYS);
    // Counts grow with volume, so most are near the limit.
    double peak = flux(23.3 + Math.log10(1 - random.nextDouble()) / 0.45);
    return (day, band) -> {
      double age = day - start;
      double x = Math.clamp(age / rise, 0, 1);
      double late = Math.max(0, age - rise - hold) * SWING[band];
      double tail = 0.9 * Math.exp(-late / fade) + 0.1 * Math.exp(-late / (5 * fade));
      return peak * (band == 0 ? 0.4 : 1) * x * x * (3 - 2 * x) * tail;
    };
  }

  /** Half are one stray detection; half are a constant star that subtracts badly now and then. */
  static Curve noise(SplittableRandom random, CensusVisit stray) {
    if (random.nextBoolean()) {
      double flux = stray.skyNoise() * logUniform(random, 6, 40);
      return (day, _) -> day == stray.day() ? flux : 0;
    }
    Curve constant = star(random.nextDouble(16, 20), random.nextDouble(0.1, 1), _ -> 0);
    double scatter = logUniform(random, 0.004, 0.015);
    long seed = random.nextLong();
    return (day, band) -> {
      SplittableRandom image = new SplittableRandom(seed + Double.doubleToLongBits(day));
      double seeing = image.nextInt(20) == 0 ? 3 : 1;
      return constant.flux(day, band) * (1 + seeing * scatter * image.nextGaussian());
    };
  }

  /** Equal shares of RR Lyrae stars, eclipsing pairs, and Cepheids or spotted stars. */
  static Curve shortPeriod(SplittableRandom random) {
    double amplitudeMag = logUniform(random, 0.1, 1.3);
    DoubleUnaryOperator shape =
        switch (random.nextInt(3)) {
          case 0 -> pulse(random, random.nextDouble(0.3, 0.9), 0.15);
          case 1 -> {
            DoubleUnaryOperator orbit = pulse(random, logUniform(random, 0.15, 10), 0.5);
            double sharpness = logUniform(random, 1, 40);
            yield day -> -Math.pow(orbit.applyAsDouble(day), sharpness);
          }
          default -> pulse(random, logUniform(random, 1, 60), random.nextDouble(0.3, 0.5));
        };
    return star(
        random.nextDouble(17, 22.5),
        random.nextDouble(0, 0.7),
        day -> amplitudeMag * shape.applyAsDouble(day));
  }

  /** A Mira or semiregular giant of 1 to 4 magnitudes, whose cycles differ from each other. */
  static Curve longPeriod(SplittableRandom random) {
    double period = logUniform(random, 80, 700);
    double amplitudeMag = random.nextDouble(1, 4);
    DoubleUnaryOperator cycle = pulse(random, period, random.nextDouble(0.35, 0.5));
    DoubleUnaryOperator drift = redNoise(random, 0.07 * amplitudeMag, 2 * period);
    return star(
        random.nextDouble(18, 23),
        random.nextDouble(1, 2),
        day -> amplitudeMag * cycle.applyAsDouble(day) + drift.applyAsDouble(day));
  }

  static Curve quasar(SplittableRandom random) {
    return star(
        random.nextDouble(18.5, 22.5),
        0.1,
        redNoise(random, logUniform(random, 0.08, 0.35), logUniform(random, 100, 1000)));
  }

  /** Rises by 2 to 5 magnitudes in a day and fades in a week or two, at uneven intervals. */
  static Curve dwarfNova(SplittableRandom random) {
    double interval = logUniform(random, 30, 600);
    double amplitudeMag = random.nextDouble(2, 5);
    double length = random.nextDouble(4, 15);
    double offset = random.nextDouble(interval);
    long seed = random.nextLong();
    return star(
        random.nextDouble(19, 24),
        0.1,
        day -> {
          double cycle = Math.floor((day + offset) / interval);
          double delay = new SplittableRandom(seed + (long) cycle).nextDouble(interval - length);
          double age = day + offset - cycle * interval - delay;
          return amplitudeMag * Math.clamp(age, 0, 1) * Math.max(0, 1 - Math.pow(age / length, 2));
        });
  }

  private static Curve star(double mag, double colourMag, DoubleUnaryOperator brighteningMag) {
    return (day, band) ->
        flux(mag + colourMag * COLOUR[band] - SWING[band] * brighteningMag.applyAsDouble(day));
  }

  /** Goes from 0 to 1 in the rising share of each period, and back in the rest. */
  private static DoubleUnaryOperator pulse(SplittableRandom random, double period, double rising) {
    double offset = random.nextDouble();
    return day -> {
      double turns = day / period + offset;
      double phase = turns - Math.floor(turns);
      double x = phase < rising ? phase / rising : (1 - phase) / (1 - rising);
      return (1 - Math.cos(Math.PI * x)) / 2;
    };
  }

  /** A damped random walk, as a sum of waves whose frequencies are drawn from its spectrum. */
  private static DoubleUnaryOperator redNoise(SplittableRandom random, double rms, double days) {
    int waves = 16;
    double[] rates = random.doubles(waves).map(u -> Math.tan(Math.PI / 2 * u) / days).toArray();
    double[] phases = random.doubles(waves, 0, 2 * Math.PI).toArray();
    return day -> {
      double sum = 0;
      for (int i = 0; i < waves; i++) {
        sum += Math.sin(rates[i] * day + phases[i]);
      }
      return rms * Math.sqrt(2.0 / waves) * sum;
    };
  }
}
