package skytile.bench;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import skytile.client.Client;
import skytile.exposure.Exposure;
import skytile.sky.Vector;
import skytile.verify.ReceivedAlert;

/** What one subscriber asks for. */
sealed interface SubscriberChoice {
  Map<String, String> query();

  /** The same as plain code, to check the server by. */
  boolean selects(ReceivedAlert alert);

  /** Whether it reads at once and at full speed. Only such subscribers count in the case's wait. */
  default boolean isPrompt() {
    return true;
  }

  record Everything() implements SubscriberChoice {
    @Override
    public boolean selects(ReceivedAlert alert) {
      return true;
    }

    @Override
    public Map<String, String> query() {
      return Map.of();
    }
  }

  record Part(int index, int of, boolean isByPlace) implements SubscriberChoice {
    /** All parts of a survey's stream. Its first exposure's recipe says how it is divided. */
    static List<Part> allOf(int count, Client client) throws InterruptedException {
      JsonNode first = client.json("/v1/exposures?limit=1&from=1").path("exposures").path(0);
      int recipe =
          first.isMissingNode()
              ? client.json("/subjects/alerts-value/versions/latest").required("version").asInt()
              : first.path("recipe").asInt();
      return IntStream.range(0, count).mapToObj(it -> new Part(it, count, recipe >= 3)).toList();
    }

    @Override
    public boolean selects(ReceivedAlert alert) {
      return holds(alert.objectId());
    }

    /** Any hash gives just one index below {@code of}, so the parts are disjoint and complete. */
    boolean holds(long objectId) {
      long spread =
          isByPlace
              ? Long.reverse(HashCommon.murmurHash3(objectId >> 38) >>> 1)
              : HashCommon.murmurHash3(objectId);
      return Math.unsignedMultiplyHigh(spread, of) == index;
    }

    @Override
    public Map<String, String> query() {
      return Map.of("part", index + "/" + of);
    }
  }

  record Filter(String where, Predicate<ReceivedAlert> condition) implements SubscriberChoice {
    @Override
    public boolean selects(ReceivedAlert alert) {
      return condition.test(alert);
    }

    @Override
    public Map<String, String> query() {
      return Map.of("where", where);
    }
  }

  /** A filtered subscriber that reads in an unusual way. */
  sealed interface Unusual extends SubscriberChoice {
    Filter filter();

    @Override
    default boolean selects(ReceivedAlert alert) {
      return filter().selects(alert);
    }

    @Override
    default Map<String, String> query() {
      return filter().query();
    }

    @Override
    default boolean isPrompt() {
      return this instanceof InJson;
    }
  }

  record Slow(Filter filter, double bytesPerSecond) implements Unusual {}

  record InJson(Filter filter) implements Unusual {}

  /**
   * Is away for the timed exposures, which start at {@code firstTimed}, and resumes {@code from}.
   */
  record Returning(Filter filter, long firstTimed, long from) implements Unusual {
    @Override
    public boolean selects(ReceivedAlert alert) {
      return (alert.exposureId() < firstTimed || alert.exposureId() >= from)
          && filter.selects(alert);
    }
  }

  /** Gives the filtered subscribers the readers that a case is about. */
  static List<SubscriberChoice> adapt(
      List<SubscriberChoice> usual, Case which, BenchOptions options, long firstTimed, int count) {
    SplittableRandom random = new SplittableRandom(options.seed);
    List<SubscriberChoice> all = new ArrayList<>();
    for (SubscriberChoice each : usual) {
      int index = all.size();
      all.add(
          !(each instanceof Filter filter)
              ? each
              : switch (which) {
                // From 10 to 100 Mbit/s, scaled so that an exposure takes each as long.
                case SLOW_READERS ->
                    new Slow(onePercent(index), options.scale * random.nextDouble(10e6, 100e6) / 8);
                case JSON -> {
                  double least = 5 + 0.001 * (index + 1);
                  yield new InJson(new Filter("snr > " + least, a -> snr(a) > least));
                }
                case RETURNING ->
                    new Returning(
                        filter,
                        firstTimed,
                        firstTimed + (options.spread ? index * (long) count / usual.size() : 0));
                default -> filter;
              });
    }
    return all;
  }

  /** The filters are all different, and take from 0.1% to several percent of a sample exposure. */
  static List<SubscriberChoice> mix(
      int full, List<Part> parts, int filtered, Exposure sample, long seed) {
    List<SubscriberChoice> all = new ArrayList<>(Collections.nCopies(full, new Everything()));
    all.addAll(parts);
    double[] snrs =
        IntStream.range(0, sample.size())
            .mapToDouble(row -> Exposure.strength(sample.flux()[row], sample.fluxErr()[row]))
            .sorted()
            .toArray();
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < filtered; i++) {
      double share = Math.min(0.1, 0.001 + 0.009 * random.nextExponential());
      all.add(
          switch (i % 4) {
            case 0 -> {
              double least = top(snrs, share / 0.75);
              yield new Filter(
                  "snr > " + least + " AND nHistory >= 3",
                  a -> snr(a) > least && a.nHistory() >= 3);
            }
            case 1 -> {
              double least = top(snrs, share / 0.2);
              yield new Filter(
                  "isPrimary AND nHistory = 0 AND snr > " + least,
                  a -> a.isPrimary() && a.nHistory() == 0 && snr(a) > least);
            }
            case 2 -> {
              double above = random.nextDouble(0.8);
              double most = top(snrs, above);
              double least = top(snrs, above + share * 1.5);
              yield new Filter(
                  "flux > 0 AND snr > " + least + " AND snr <= " + most,
                  a -> a.flux() > 0 && snr(a) > least && snr(a) <= most);
            }
            default -> cone(sample, random.nextInt(sample.size()), share);
          });
    }
    return all;
  }

  /** Just that share, so that even the slowest link nearly keeps up with the cadence. */
  private static Filter onePercent(int index) {
    int first = 3 * index % 1000;
    return new Filter(
        "alertId %% 1009 BETWEEN %s AND %s".formatted(first, first + 9),
        a -> a.alertId() % 1009 >= first && a.alertId() % 1009 <= first + 9);
  }

  private static Filter cone(Exposure sample, int row, double share) {
    double ra = sample.ra()[row];
    double dec = sample.dec()[row];
    long arcsec = Math.round(5600 * Math.sqrt(share));
    Vector centre = Vector.of(ra, dec);
    return new Filter(
        "cone(" + ra + ", " + dec + ", " + arcsec + ")",
        a ->
            Math.abs(a.dec() - dec) * 3600 < arcsec + 1
                && centre.separationArcsec(Vector.of(a.ra(), a.dec())) <= arcsec);
  }

  /** The value that this share of them are above, to three decimals. */
  private static double top(double[] sorted, double share) {
    return Math.rint(1000 * sorted[(int) ((1 - share) * (sorted.length - 1))]) / 1000;
  }

  private static double snr(ReceivedAlert alert) {
    return alert.fluxErr() > 0 ? Exposure.strength(alert.flux(), alert.fluxErr()) : Double.NaN;
  }
}
