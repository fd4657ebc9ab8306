package skytile.census;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import skytile.census.Curves.Curve;

/** One object of the population, and the rows that a visit gives for it. */
final class Star {
  /*
   * A cluster cannot be told to forget, so short histories are made on the sky. Every 5 days a
   * star gets a new copy in a patch of its own, which is observed for 30 days. Only the oldest
   * living copy's alert counts, so its history covers the last 25 to 30 days. Chip 0 is the star
   * itself, and chip n is its nth newest copy.
   */
  static final int OLDEST_COPY = 6;
  private static final int COPY_STEP_DAYS = 5;

  private static final int TEMPLATE_IMAGES = 6;
  private static final int GRID_SIDE = 160;
  private static final double GRID_STEP_DEG = 8.0 / 3600;

  final int id;
  final StarKind kind;
  final Optional<TrueOutburst> outburst;
  private final Curve curve;
  private final SplittableRandom random;
  private final double[] template = new double[6];

  private Star(int id, StarKind kind, List<CensusVisit> visits, SplittableRandom random) {
    this.id = id;
    this.kind = kind;
    this.random = random;
    outburst =
        kind == StarKind.OUTBURST ? Optional.of(TrueOutburst.draw(random)) : Optional.empty();
    curve =
        switch (kind) {
          case OUTBURST -> Curves.youngStar(random, outburst.orElseThrow()::brighteningMag);
          case FLARE_STAR -> Curves.flareStar(random);
          case SUPERNOVA -> Curves.supernova(random);
          case NOISE -> Curves.noise(random, anyVisit(visits));
          case SHORT_PERIOD -> Curves.shortPeriod(random);
          case LONG_PERIOD -> Curves.longPeriod(random);
          case CALM_YOUNG_STAR -> Curves.youngStar(random, _ -> 0);
          case QUASAR -> Curves.quasar(random);
          case DWARF_NOVA -> Curves.dwarfNova(random);
        };
    // The template is a mean of images from the year before the survey, and is never renewed.
    for (int band = 0; band < template.length; band++) {
      for (int image = 0; image < TEMPLATE_IMAGES; image++) {
        template[band] += curve.flux(random.nextDouble(-365, -120), band) / TEMPLATE_IMAGES;
      }
    }
  }

  static List<Star> population(List<CensusVisit> visits, SplittableRandom random) {
    List<Star> stars = new ArrayList<>();
    for (StarKind kind : StarKind.values()) {
      for (int i = 0; i < kind.count; i++) {
        stars.add(new Star(stars.size(), kind, visits, random.split()));
      }
    }
    return stars;
  }

  int field() {
    return id % CensusVisit.FIELDS;
  }

  /** One star in 11 has copies, because they cost six more rows for each detection. */
  boolean hasCopies() {
    return id % 11 == 0;
  }

  /** CSV rows of chip, source, ra, dec, flux and fluxErr: none below 5 sigma, of either sign. */
  List<String> observe(CensusVisit visit) {
    double flux = curve.flux(visit.day(), visit.band());
    // Sky noise, the star's own photons, and a floor of 0.5% from the subtraction.
    double error = Math.sqrt(Math.pow(visit.skyNoise(), 2) + flux + Math.pow(0.005 * flux, 2));
    double difference = random.nextGaussian(flux - template[visit.band()], error);
    double snr = Math.abs(difference) / error;
    if (snr < 5) {
      return List.of();
    }
    // So small that association, which is not measured here, never splits a star.
    double scatterDeg = 0.02 / 3600;
    int place = id / CensusVisit.FIELDS;
    int gridRow = place / GRID_SIDE;
    double ra = 10 + 60 * field() + 2 * GRID_STEP_DEG * (place % GRID_SIDE);
    double dec = GRID_STEP_DEG * gridRow + random.nextGaussian(-60, scatterDeg);
    String measured = "," + (float) difference + "," + (float) error;
    String sourceAndRa = "," + id + "," + random.nextGaussian(ra, scatterDeg) + ",";
    List<String> rows = new ArrayList<>();
    for (int chip = 0; chip <= (hasCopies() ? OLDEST_COPY : 0); chip++) {
      int patch = chip == 0 ? 0 : (int) (visit.day() / COPY_STEP_DAYS) + OLDEST_COPY + 1 - chip;
      rows.add(chip + sourceAndRa + (dec + patch * GRID_SIDE * GRID_STEP_DEG) + measured);
    }
    return rows;
  }

  private CensusVisit anyVisit(List<CensusVisit> visits) {
    while (true) {
      CensusVisit visit = visits.get(random.nextInt(visits.size()));
      if (visit.field() == field()) {
        return visit;
      }
    }
  }
}
