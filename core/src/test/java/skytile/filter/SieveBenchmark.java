package skytile.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.filter.FilterIndex.Entry;
import skytile.sky.AwkwardSky;
import skytile.sky.Position;

/** One thread's processor time for 5,000 uneven filters, in exposures of several sizes. */
final class SieveBenchmark {
  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final List<Position> STARS =
      Stream.generate(SieveBenchmark::inField).limit(100_000).toList();

  private SieveBenchmark() {}

  public static void main(String[] args) {
    List<Filter> filters = IntStream.range(0, 5000).mapToObj(SieveBenchmark::filter).toList();
    FilterIndex index = new FilterIndex();
    long start = cpuNanos();
    Entry[] entries = filters.stream().map(index::add).toArray(Entry[]::new);
    System.out.printf(
        "adding all: %d ms, for %d MB%n",
        (cpuNanos() - start) / 1_000_000,
        filters.stream().mapToLong(Filter::memoryBytes).sum() / 1_000_000);
    start = cpuNanos();
    for (int each = 0; each < entries.length; each++) {
      index.remove(entries[each]);
      index.add(filters.get(each));
      var _ = index.sieve();
    }
    System.out.printf(
        "a return and a sieve: %d µs%n", (cpuNanos() - start) / 1000 / entries.length);
    for (int rows : new int[] {200, 5000, 100_000}) {
      time(
          "together",
          rows,
          100_000 / rows,
          alerts ->
              index.sieve().sift(alerts).rows().values().stream().mapToLong(it -> it.length).sum());
    }
    time(
        "each alone",
        5000,
        1,
        alerts -> filters.stream().mapToLong(it -> it.passing(alerts).cardinality()).sum());
  }

  private static void time(String name, int rows, int batches, ToLongFunction<AlertColumns> hits) {
    long least = Long.MAX_VALUE;
    long passed = 0;
    for (int run = 0; run < 8; run++) {
      List<AlertColumns> all = Stream.generate(() -> exposure(rows)).limit(batches).toList();
      long start = cpuNanos();
      passed = all.stream().mapToLong(hits).sum();
      least = Math.min(least, cpuNanos() - start);
    }
    System.out.printf(
        "%s, %d rows: %d ns and %.1f hits a row%n",
        name, rows, least / rows / batches, (double) passed / rows / batches);
  }

  /** One alert in x has an snr above x. */
  private static AlertColumns exposure(int rows) {
    int first = RANDOM.nextInt(STARS.size() - rows + 1);
    AlertColumns alerts =
        Batches.at(
            STARS.subList(first, first + rows).stream()
                .sorted(Comparator.comparingLong(AwkwardSky::id))
                .toList(),
            RANDOM);
    Arrays.fill(alerts.doubles(AlertField.MJD), 61_000 + RANDOM.nextDouble());
    Arrays.fill(alerts.doubles(AlertField.FLUX_ERR), 100);
    Arrays.setAll(alerts.doubles(AlertField.FLUX), _ -> 100 / RANDOM.nextDouble());
    Arrays.setAll(alerts.doubles(AlertField.SCORE), _ -> RANDOM.nextDouble());
    Arrays.setAll(alerts.doubles(AlertField.RISE_30), _ -> 1 / RANDOM.nextDouble());
    Arrays.setAll(alerts.longs(AlertField.OBJECT_ID), _ -> RANDOM.nextInt(STARS.size()));
    return alerts;
  }

  private static Filter filter(int number) {
    double rare = number % 250 == 0 ? logUniform(3, 50) : logUniform(500, 50_000);
    Position star = STARS.get(RANDOM.nextInt(STARS.size()));
    long cell = AwkwardSky.id(star) >> 34;
    return switch (number % 20) {
      case 0, 1 -> Where.parse("snr > " + rare);
      case 2, 3, 4 -> Where.parse("score > " + RANDOM.nextDouble() + " AND rise30 > " + rare);
      case 5 -> Where.parse("snr > " + rare + " OR (isPrimary AND rise30 > " + rare + ")");
      case 6, 7 ->
          Where.parse(
              "hoursVisible(-70, -%s, 30) > 1 AND nHistory = 0 AND snr > %s"
                  .formatted(RANDOM.nextInt(28, 31), rare));
      case 8, 9 ->
          Where.parse("isPrimary AND flags = 0 AND flux / fluxErr > " + 100 * RANDOM.nextInt(1, 5));
      case 10 -> Where.parse("objectId IN (%s, %s)".formatted(number, 7 * number));
      case 11 -> SkyRegion.read(("12/" + cell + "-" + (cell + 30)).getBytes(UTF_8));
      case 12, 13, 14, 15 ->
          Where.parse(
              "cone(%s, %s, %s)".formatted(star.raDeg(), star.decDeg(), logUniform(3, 300)));
      default -> watchlist((int) Math.min(100_000, 10 * Math.pow(RANDOM.nextDouble(), -1 / 0.6)));
    };
  }

  /** One row in 20 is in the field, and one in 400 on a star. */
  private static Filter watchlist(int rows) {
    return Watchlist.read(
        IntStream.range(0, rows)
            .mapToObj(
                row ->
                    row % 400 == 0
                        ? STARS.get(RANDOM.nextInt(STARS.size()))
                        : row % 20 == 0 ? inField() : AwkwardSky.anywhere(RANDOM))
            .map(at -> at.raDeg() + "," + at.decDeg() + ",3")
            .collect(Collectors.joining("\n", "ra,dec,radius\n", ""))
            .getBytes(UTF_8));
  }

  private static Position inField() {
    return AwkwardSky.within(new Position(266, -29), 2 * 3600, RANDOM);
  }

  private static double logUniform(double least, double most) {
    return least * Math.pow(most / least, RANDOM.nextDouble());
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
