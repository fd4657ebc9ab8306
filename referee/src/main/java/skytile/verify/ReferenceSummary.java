package skytile.verify;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;

/**
 * Works out a whole alert's summary and {@code score} again from its own history, by recipe 3 or 4.
 * It is written from docs/reference/alerts.md alone, and takes the alert's word for what is
 * withdrawn.
 */
public final class ReferenceSummary {
  private record Seen(long id, double mjd, String band, float flux, float fluxErr, int flags) {
    static Seen of(Object any) {
      GenericRecord detection = (GenericRecord) any;
      return new Seen(
          (Long) detection.get("detectionId"),
          (Double) detection.get("mjd"),
          detection.get("band").toString(),
          (Float) detection.get("flux"),
          (Float) detection.get("fluxErr"),
          (Integer) detection.get("flags"));
    }

    double strength() {
      return SentExposure.strength(flux, fluxErr);
    }
  }

  private static final Comparator<Seen> STRONGEST_FIRST =
      comparingDouble(Seen::strength)
          .reversed()
          .thenComparingInt(it -> "ugrizy".indexOf(it.band))
          .thenComparingDouble(Seen::flux);

  private final List<String> wrong = new ArrayList<>(0);

  // The fields that also depend on the primary's flux, and what they take from the history.
  private final float peakFlux;
  private final float rise30;
  private final float rise180;
  private final float riseRate;
  private final double highest;
  private final float flux30;
  private final float flux180;
  private final float rateFlux;
  private final double rateDays;
  private final boolean isRateInBand;

  ReferenceSummary(GenericRecord alert) {
    Seen own = Seen.of(alert.get("detection"));
    List<Seen> counted =
        primaries((List<?>) alert.get("history"), Set.copyOf((List<?>) alert.get("withdrawnIds")));
    List<Seen> earlier = counted.stream().filter(it -> it.mjd <= own.mjd).toList();
    double[] inBand =
        counted.stream()
            .filter(it -> it.band.equals(own.band) && Float.isFinite(it.flux))
            .mapToDouble(Seen::flux)
            .toArray();
    long nights =
        Stream.concat(counted.stream(), Stream.of(own))
            .mapToLong(it -> (long) Math.floor(it.mjd - 2.0 / 3))
            .distinct()
            .count();
    expect(alert, "nNights", (double) nights, 0);
    expect(alert, "firstMjd", earlier.isEmpty() ? own.mjd : earlier.getFirst().mjd, 0);
    double previous = earlier.isEmpty() ? Double.NaN : earlier.getLast().mjd;
    expect(alert, "daysSincePrevious", own.mjd - previous, 0);
    // The manual does not fix the order of the sum.
    double size = Arrays.stream(inBand).map(Math::abs).average().orElse(0);
    expect(
        alert,
        "baselineFlux",
        Arrays.stream(inBand).average().orElse(Double.NaN),
        1e-6 * size + Float.MIN_VALUE);
    expect(
        alert, "score", score(own, counted, nights, (Float) alert.get("separationArcsec")), 1e-6);

    peakFlux = (Float) alert.get("peakFlux");
    rise30 = (Float) alert.get("rise30");
    rise180 = (Float) alert.get("rise180");
    riseRate = alert.get("riseRate") instanceof Float rate ? rate : Float.NaN;
    highest = Arrays.stream(inBand).max().orElse(Double.NaN);
    flux30 = oldestFlux(own, earlier, 30);
    flux180 = oldestFlux(own, earlier, 180);
    Optional<Seen> start = startOfRate(own, earlier);
    rateFlux = start.map(Seen::flux).orElse(Float.NaN);
    isRateInBand = start.filter(it -> it.band.equals(own.band)).isPresent();
    rateDays = own.mjd - start.map(Seen::mjd).orElse(Double.NaN);
  }

  /** Names the fields that are wrong, given the flux of the primary in the alert's exposure. */
  List<String> mistakes(float flux, int recipe) {
    List<String> all = new ArrayList<>(wrong);
    boolean isFinite = Float.isFinite(flux);
    double peak = isFinite && !(highest >= flux) ? flux : highest;
    double rate =
        isFinite && flux > 0 && rateFlux > 0 && (isRateInBand || recipe == 3)
            ? 2.5 * Math.log10((double) flux / rateFlux) / rateDays
            : Double.NaN;
    compare("peakFlux", peakFlux, peak, 0, all);
    compare("rise30", rise30, flux - flux30, 0, all);
    compare("rise180", rise180, flux - flux180, 0, all);
    compare("riseRate", riseRate, rate, 1e-6 * Math.abs(rate), all);
    return all;
  }

  /** In order of time. */
  private static List<Seen> primaries(List<?> history, Set<?> withdrawn) {
    Map<Long, Seen> byExposure = new TreeMap<>();
    for (Object each : history) {
      Seen seen = Seen.of(each);
      if (!withdrawn.contains(seen.id)) {
        byExposure.merge(seen.id >>> 28, seen, (a, b) -> b.strength() > a.strength() ? b : a);
      }
    }
    return byExposure.values().stream()
        .sorted(comparingDouble(Seen::mjd).thenComparing(STRONGEST_FIRST))
        .toList();
  }

  private static float oldestFlux(Seen own, List<Seen> earlier, int days) {
    return earlier.stream()
        .filter(it -> it.band.equals(own.band) && Float.isFinite(it.flux))
        .filter(it -> own.mjd - it.mjd <= days)
        .findFirst()
        .map(Seen::flux)
        .orElse(Float.NaN);
  }

  private static Optional<Seen> startOfRate(Seen own, List<Seen> earlier) {
    return earlier.stream()
        .filter(it -> Float.isFinite(it.flux) && own.mjd - it.mjd > 0.5 && own.mjd - it.mjd <= 30)
        .min(
            Comparator.<Seen, Boolean>comparing(it -> !it.band.equals(own.band))
                .thenComparingDouble(it -> -it.mjd)
                .thenComparing(STRONGEST_FIRST));
  }

  private static double score(Seen own, List<Seen> counted, long nights, double separation) {
    long flagged = counted.stream().filter(it -> it.flags != 0).count();
    double x =
        0.2 * (Math.clamp(own.strength(), 0, 12) - 6)
            + 1.5 * Math.min(nights - 1, 3)
            - (own.flags == 0 ? 0 : 2.5)
            - 10.0 * flagged / (counted.size() + 1)
            - 3 * Math.clamp((separation - 0.5) / 0.5, 0, 1);
    return 0.5 + 0.5 * x / (1 + Math.abs(x));
  }

  private void expect(GenericRecord alert, String field, double due, double slack) {
    compare(field, ((Number) alert.get(field)).doubleValue(), due, slack, wrong);
  }

  private static void compare(String field, double got, double due, double slack, List<String> to) {
    if (Double.compare(got, due) != 0 && !(Math.abs(got - due) <= slack)) {
      to.add("%s is %s, and not %s".formatted(field, got, due));
    }
  }
}
