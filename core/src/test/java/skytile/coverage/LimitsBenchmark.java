package skytile.coverage;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.Withdrawals;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/**
 * One thread's CPU time for an alert's last limit, in a field of 196 chips. "First" starts with
 * empty caches. Arguments: the visits, and the exposures elsewhere on the sky.
 */
public final class LimitsBenchmark {
  private static final Cameras SKY = new Cameras(150, -30);
  private static final double PITCH = 0.22;
  private static final int ALERTS = 400_000;
  private static final int BATCH = 1000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Coverage> coverages = new ArrayList<>();
  private final List<ExposureRecord> records = new ArrayList<>();
  private final long step;
  private int reads;

  private LimitsBenchmark(int visits, int elsewhere, double dither) {
    step = elsewhere / visits + 1L;
    for (long id = 1; id <= visits * step; id++) {
      if (id % step == 0) {
        coverages.add(
            SKY.mosaic(
                14,
                PITCH,
                0.95,
                dither * random.nextGaussian(),
                dither * random.nextGaussian(),
                0,
                random));
        records.add(Cameras.record(id, mjd(id), coverages.getLast()));
        continue;
      }
      Footprint cone;
      do {
        cone =
            new Footprint(
                random.nextDouble(360), Math.toDegrees(Math.asin(-random.nextDouble())), 2.2);
      } while (cone.cone().centre().separationArcsec(SKY.at(0, 0).vector()) < 14 * 3600);
      records.add(
          new ExposureRecord(
              id,
              mjd(id),
              Band.R,
              0,
              new ContentHash(0, 0),
              cone,
              2,
              Optional.empty(),
              OptionalDouble.empty(),
              Optional.of(cone),
              OptionalInt.empty(),
              List.of(),
              0,
              Optional.empty(),
              false,
              0));
    }
  }

  private static double mjd(long id) {
    return 60_000 + id / 1000.0;
  }

  public static void main(String[] args) {
    int visits = Integer.parseInt(args[0]);
    int elsewhere = Integer.parseInt(args[1]);
    LimitsBenchmark dithered = new LimitsBenchmark(visits, elsewhere, 0.08);
    LimitsBenchmark fixed = new LimitsBenchmark(visits, elsewhere, 0);
    for (int round = 0; round < 2; round++) {
      System.out.println(round == 0 ? "warming up" : "ns an alert: first, again; coverages read");
      dithered.time("new objects", ALERTS, 0, (_, _) -> false);
      dithered.time(
          "seen in half of the visits", ALERTS, 0, (_, _) -> dithered.random.nextBoolean());
      dithered.time("seen at every visit", ALERTS, 0, (_, _) -> true);
      dithered.time(
          "seen whenever on a chip",
          20_000_000 / Math.max(1000, visits),
          0,
          (map, anchor) -> map.limitAt(anchor) > 0);
      fixed.time("new, half never covered", ALERTS, 7 * PITCH, (_, _) -> false);
      dithered.time("new, in the next field", ALERTS, 13.5 * PITCH, (_, _) -> false);
      dithered.timeLookUps();
    }
  }

  private interface Sighting {
    boolean at(ChipMap visit, Vector anchor);
  }

  private CoverageIndex index() {
    var index =
        new CoverageIndex(
            () ->
                id -> {
                  reads++;
                  return coverages.get((int) (id / step) - 1);
                },
            256 << 20);
    index.add(CoverageIndex.pack(records.stream()), records.getLast().id());
    return index;
  }

  private void time(String name, int alerts, double east, Sighting seen) {
    long[] objects =
        LongStream.range(0, alerts)
            .map(
                _ ->
                    SKY.objectAt(
                        east + PITCH * random.nextDouble(-7, 7), PITCH * random.nextDouble(-7, 7)))
            .sorted()
            .toArray();
    Vector[] anchors =
        Arrays.stream(objects).mapToObj(Healpix::centreVector).toArray(Vector[]::new);
    List<ChipMap> maps = coverages.stream().map(ChipMap::new).toList();
    // Histories are reused where they need not fit the place, since the builder's is in the cache.
    long[][] histories = new long[alerts == ALERTS ? 16 : alerts][];
    Arrays.setAll(
        histories,
        object ->
            IntStream.range(0, maps.size())
                .filter(visit -> seen.at(maps.get(visit), anchors[object]))
                .mapToLong(visit -> (visit + 1) * step)
                .toArray());
    CoverageIndex index = index();
    long id = records.size() + 1L;
    reads = 0;
    double[] nanos = new double[2];
    int found = 0;
    for (int pass = 0; pass < 2; pass++) {
      long start = cpuNanos();
      LastLimits limits = index.lastLimits();
      for (int row = 0; row < alerts; row++) {
        limits = row % BATCH == 0 ? index.lastLimits() : limits;
        long[] history = histories[row % histories.length];
        found +=
            limits.before(
                        objects[row],
                        anchors[row],
                        id,
                        mjd(id),
                        history,
                        history.length,
                        Withdrawals.NONE)
                    == null
                ? 0
                : 1;
      }
      nanos[pass] = (double) (cpuNanos() - start) / alerts;
    }
    System.out.printf(
        "%-28s %7.0f %7.0f %6d   (%d%% have a limit)%n",
        name, nanos[0], nanos[1], reads, 50L * found / alerts);
  }

  private void timeLookUps() {
    CoverageIndex index = index();
    long start = cpuNanos();
    int limits = 0;
    for (int lookUp = 0; lookUp < 100; lookUp++) {
      limits +=
          index
              .limits(
                  SKY.objectAt(random.nextDouble(), random.nextDouble()),
                  records.size(),
                  new long[0])
              .size();
    }
    System.out.printf(
        "a look-up of %d limits: %.2f ms%n", limits / 100, (cpuNanos() - start) / 1e8);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
