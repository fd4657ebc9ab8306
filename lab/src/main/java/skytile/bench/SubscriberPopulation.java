package skytile.bench;

import static skytile.bench.Taste.Selection.where;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.bench.Taste.Encoding;
import skytile.bench.Taste.Group;
import skytile.bench.Taste.Selection;
import skytile.exposure.Exposure;
import skytile.sky.Vector;
import skytile.survey.Seeds;

/**
 * Seeded subscribers to a {@link Stare}, as uneven as real ones. Each depends only on the seed and
 * its number, so a smaller population is the start of a larger one.
 */
final class SubscriberPopulation {
  static final int MAX_FILTERED = 10_000;

  private static final int BROAD_EVERY = 250;
  private static final int LONGEST_WATCHLIST = 100_000;

  /** Those of docs/subscribers/recipes.md, the most popular first. */
  private static final List<Selection> RECIPES =
      List.of(
          trigger("149.06, -31.27"),
          outbursts(0.5),
          trigger("-70.749, -30.244"),
          outbursts(0.15),
          where(
              "nHistory = 0 AND brighteningMag < 17",
              a -> a.nHistory == 0 && 31.4 - 2.5 * Math.log10(a.flux) < 17));

  private SubscriberPopulation() {}

  /**
   * The whole streams, the parts of one more, and the filtered.
   *
   * @param samples an exposure of each field, to aim cones and watchlists by
   */
  static List<Taste> of(
      int full,
      List<SubscriberChoice.Part> parts,
      boolean isLight,
      int filtered,
      List<Exposure> samples,
      long seed) {
    List<Taste> all =
        new ArrayList<>(Collections.nCopies(full, Taste.whole(Map.of(), _ -> true, isLight)));
    for (SubscriberChoice.Part part : parts) {
      all.add(Taste.whole(part.query(), a -> part.holds(a.objectId), isLight));
    }
    all.addAll(
        IntStream.range(0, filtered)
            .parallel()
            .mapToObj(i -> filtered(i, samples, new SplittableRandom(Seeds.of(seed, i))))
            .toList());
    return all;
  }

  private static Taste filtered(int number, List<Exposure> samples, SplittableRandom random) {
    if (number % BROAD_EVERY == 0) {
      boolean isLight = number / BROAD_EVERY % 2 == 1;
      return new Taste(
          Group.BROAD,
          threshold(logUniform(0.02, 0.3, random), random),
          isLight,
          isLight && random.nextBoolean() ? Encoding.ARROW : Encoding.AVRO,
          "null",
          0);
    }
    int habit = random.nextInt(100);
    int format = random.nextInt(100);
    Group group = habit < 3 ? Group.SLOW : habit < 6 ? Group.RECONNECTING : Group.NARROW;
    Selection selection =
        switch (number % 4) {
          case 0 -> RECIPES.get((int) logUniform(1, RECIPES.size() + 1, random) - 1);
          case 1 -> threshold(logUniform(2e-5, 2e-3, random), random);
          case 2 -> cone(samples.get(random.nextInt(samples.size())), random);
          default -> watchlist(number == 3 ? LONGEST_WATCHLIST : rows(random), samples, random);
        };
    return new Taste(
        group,
        selection,
        random.nextInt(3) == 0,
        format < 10 ? Encoding.JSON : format < 20 ? Encoding.ARROW : Encoding.AVRO,
        format >= 95 ? "deflate" : format >= 85 ? "zstandard" : "null",
        logUniform(1e4, 1e6, random));
  }

  /**
   * The recipe asks for 30 degrees of altitude. This asks for 0, below which a stare's fields never
   * sink at these sites, so that the check needs no ephemeris.
   */
  private static Selection trigger(String site) {
    return where(
        // Recipe 4 has no rate across bands, where half used to pass.
        "isPrimary AND nNights = 2 AND mjd - firstMjd < 5"
            + " AND (riseRate > 0 OR (riseRate IS NULL AND objectId % 2 = 0))"
            + " AND separationArcsec < 0.5 AND flags = 0 AND hoursVisible(%s, 0) > 1"
                .formatted(site),
        a ->
            a.isPrimary
                && a.nNights == 2
                && a.ageDays < 5
                && (a.riseRate > 0 || (Double.isNaN(a.riseRate) && a.objectId % 2 == 0))
                && a.separationArcsec < 0.5
                && a.flags == 0);
  }

  private static Selection outbursts(double least) {
    return where(
        "isPrimary AND outburst > %s AND flags = 0 AND (matchConfidence < 0.9) IS NOT TRUE"
            .formatted(least),
        a -> a.isPrimary && a.outburst > least && a.flags == 0 && !(a.matchConfidence < 0.9));
  }

  /** Takes up to this share of the alerts. */
  private static Selection threshold(double share, SplittableRandom random) {
    double least = Math.rint(1000 * ReferenceField.snrAbove(share)) / 1000;
    double score = random.nextInt(30, 90) / 100.0;
    int history = random.nextInt(1, 20);
    return switch (random.nextInt(4)) {
      case 0 -> where("snr > " + least, a -> a.snr > least);
      case 1 ->
          where("snr > " + least + " AND score > " + score, a -> a.snr > least && a.score > score);
      case 2 ->
          where(
              "flux > 0 AND flags = 0 AND snr > " + least,
              a -> a.snr > least && a.flux > 0 && a.flags == 0);
      default ->
          where(
              "nHistory < " + history + " AND snr > " + least,
              a -> a.snr > least && a.nHistory < history);
    };
  }

  private static Selection cone(Exposure sample, SplittableRandom random) {
    int star = random.nextInt(sample.size());
    double ra = sample.ra()[star];
    double dec = sample.dec()[star];
    long arcsec = Math.round(logUniform(3, 200, random));
    Vector centre = Vector.of(ra, dec);
    return where(
        "cone(" + ra + ", " + dec + ", " + arcsec + ")",
        a ->
            Math.abs(a.dec - dec) * 3600 < arcsec + 1
                && centre.separationArcsec(Vector.of(a.ra, a.dec)) <= arcsec);
  }

  /** Half have under 32 rows, and one in 250 has the most. */
  private static int rows(SplittableRandom random) {
    return (int) Math.min(LONGEST_WATCHLIST, 10 * StrictMath.pow(random.nextDouble(), -1 / 0.6));
  }

  private static Selection watchlist(int rows, List<Exposure> samples, SplittableRandom random) {
    Targets targets = new Targets(rows, samples, random);
    return new Selection(
        random.nextBoolean() ? Map.of("matches", "true") : Map.of(),
        Optional.of(targets),
        a -> !targets.holding(a).isEmpty());
  }

  private static double logUniform(double least, double most, SplittableRandom random) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }
}
