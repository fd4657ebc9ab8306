package skytile.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.coverage.LastLimits;
import skytile.exposure.Curve;
import skytile.exposure.CurveSource;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.PagedCurve;
import skytile.exposure.Withdrawals;
import skytile.exposure.Withdrawals.Withdrawal;
import skytile.sky.Healpix;
import skytile.world.Bisection;

/** Holds the running state against the walk, which is the definition. */
class ObjectStateTest {
  private static final long OBJECT = Healpix.index(Healpix.MAX_ORDER, 10, 5);
  private static final int SEEDS = Integer.getInteger("state.seeds", 60);
  private static final float[] ODD = {
    0f,
    -0f,
    Float.NaN,
    Float.POSITIVE_INFINITY,
    Float.MIN_VALUE,
    Float.MAX_VALUE,
    1e20f,
    -1e20f,
    1e-9f,
    -1000,
    4e6f
  };

  /** Gaps between visits, in days. Binary fractions put detections exactly on the edges. */
  private static final double[][] CADENCES = {
    {0.25, 0.5, 1, 1, 3}, {0.125}, {0.015625, 0.015625, 0.015625, 0.015625, 0.015625, 0.75},
    {0.01, 0.3, 0.6, 2}, {0.001, 0.001, 0.001, 0.002, 0.01, 0.02}, {0.03125, 0.5, 0.75, 1, 1, 15}
  };

  private record Seen(long id, double mjd, int band, float flux, float fluxErr, int flags) {}

  /** One object, whose alerts come from its state wherever that gives them. */
  private static final class Star {
    final Recipe recipe;
    final boolean isPaged;
    final List<Seen> curve = new ArrayList<>();
    final List<Withdrawal> withdrawn = new ArrayList<>();
    @Nullable ObjectState state;
    int fromState;
    long walkedRows;

    Star(int recipe, boolean isPaged) {
      this.recipe = Recipe.of(recipe);
      this.isPaged = isPaged;
    }

    /** Gives the light alerts from an exposure on, and any earlier ones that came on the way. */
    Map<Long, byte[]> alertsFrom(long first) {
      long last = Ids.exposureOf(curve.getLast().id);
      Withdrawals withdrawals = new Withdrawals(withdrawn);
      Map<Long, byte[]> alerts = new HashMap<>();
      if (state != null) {
        RunningAlerts.Sink sink =
            (_, id, it, length, _) -> alerts.put(id, Arrays.copyOf(it, length));
        new RunningAlerts(recipe, LastLimits.NONE, withdrawals, sink)
            .advance(state, records(after(Ids.lastOf(state.through()))), 0, last);
        fromState += alerts.size();
      }
      long[] rest =
          after(Ids.lastOf(first - 1)).stream()
              .mapToLong(Seen::id)
              .filter(id -> !alerts.containsKey(id))
              .toArray();
      if (rest.length > 0) {
        walkedRows += curve.size();
        ObjectState.Keeper keeper = made -> state = made;
        CurveSource all = isPaged ? new InPages() : records(curve);
        Alerts walked =
            recipe.buildLight(objects(rest), rest, all, LastLimits.NONE, withdrawals, keeper);
        IntStream.range(0, rest.length).forEach(row -> alerts.put(rest[row], walked.bytes(row)));
      }
      return alerts;
    }

    Alerts walked(long[] ids, boolean withHistory) {
      return recipe.build(
          objects(ids),
          ids,
          records(curve),
          LastLimits.NONE,
          new Withdrawals(withdrawn),
          withHistory);
    }

    List<Seen> after(long id) {
      return curve.subList(
          Bisection.first(curve.size(), it -> curve.get(it).id > id), curve.size());
    }

    private final class InPages implements CurveSource, PagedCurve {
      @Override
      public int recordBytes() {
        return 0;
      }

      @Override
      public Optional<PagedCurve> read(int object, Curve into) {
        return Optional.of(this);
      }

      @Override
      public LightCurves page(long afterId, long through, int detections) {
        return records(
            after(afterId).stream()
                .limit(detections)
                .takeWhile(it -> it.id <= Ids.lastOf(through))
                .toList());
      }

      @Override
      public <T> T remembered(Record key, Supplier<T> reading) {
        return reading.get();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void givesTheBytesOfTheWalk(int recipe) {
    long alerts = 0;
    long fromState = 0;
    long outbursts = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 1_000_003L);
      Star star = new Star(recipe, seed % 10 == 0);
      Sky sky = new Sky(random);
      for (long exposure = 1, first = 1; exposure <= 500; exposure++) {
        sky.observe(exposure, star);
        star.state = random.nextInt(300) == 0 ? null : star.state;
        if (random.nextInt(4) > 0) {
          Map<Long, byte[]> got = star.alertsFrom(random.nextBoolean() ? first : exposure);
          long[] ids = got.keySet().stream().mapToLong(id -> id).sorted().toArray();
          Alerts walked = star.walked(ids, false);
          for (int row = 0; row < ids.length; row++) {
            assertThat(got.get(ids[row]))
                .as("seed %s, exposure %s", seed, exposure)
                .isEqualTo(walked.bytes(row));
          }
          var columns = HeadReader.decode(star.recipe.schema(), walked.heads(), ids.length);
          outbursts += columns.doubles(AlertField.OUTBURST)[0] > 0 ? 1 : 0;
          alerts += ids.length;
          first = exposure + 1;
        }
      }
      fromState += star.fromState;
    }
    assertThat(fromState).isGreaterThan(alerts / 2);
    assertThat(outbursts).isGreaterThan(alerts / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aStarThatRisesInAStareIsSeldomWalked(int recipe) {
    long outbursts = 0;
    long fromState = 0;
    for (int seed = 0; seed < SEEDS / 3; seed++) {
      Random random = new Random(seed * 1_000_003L);
      Star star = new Star(recipe, seed % 10 == 0);
      double day = 0;
      for (int visit = 0; visit < 400; visit++) {
        day += visit < 80 ? 1 + random.nextInt(64) / 32.0 : visit % 100 == 0 ? 0.75 : 1.0 / 256;
        double level = visit < 75 ? 500 : 1500 + 10 * visit;
        float flux =
            random.nextInt(1500) == 0
                ? ODD[random.nextInt(ODD.length)]
                : (float) (level * Math.exp(0.2 * random.nextGaussian()));
        long id = Ids.alertId(visit + 1L, 0);
        int band = random.nextInt(visit < 80 ? seed % 2 : 0, 3);
        star.curve.add(new Seen(id, 60_000 + day, band, flux, 50, 0));
        int before = star.fromState;
        byte[] alert = star.alertsFrom(visit + 1).get(id);
        assertThat(alert).isEqualTo(star.walked(new long[] {id}, false).bytes(0));
        var columns = HeadReader.decode(star.recipe.schema(), alert, 1);
        if (columns.doubles(AlertField.OUTBURST)[0] > 0) {
          outbursts++;
          fromState += star.fromState - before;
        }
      }
    }
    assertThat(outbursts).isGreaterThan(SEEDS * 80L);
    assertThat(fromState).isGreaterThan(outbursts * 4 / 5);
  }

  @Test
  void aWildFluxAtTheStartOfANightHidesNoOutburst() {
    Star star = new Star(3, false);
    IntStream.range(0, 200).forEach(day -> see(star, day, 0, 400 + day % 7));
    see(star, 200, 0, -1e6f);
    see(star, 200.1, 0, 3000);
    assertThat(see(star, 201, 0, 3500).doubles(AlertField.OUTBURST)[0]).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesOneThatAloneHoldsANightTogether(int detectionsSince) {
    Star star = new Star(3, false);
    IntStream.range(0, 200).forEach(day -> see(star, day, 0, 400 + day % 7));
    see(star, 200, 0, 3000);
    see(star, 200.4, 0, -1e6f);
    IntStream.range(0, detectionsSince).forEach(_ -> see(star, 200.7, 0, 3200));
    assertThat(see(star, 200.8, 0, 3500).doubles(AlertField.OUTBURST)[0]).isPositive();
  }

  @Test
  void starsWithManyWildFluxesAreSeldomWalkedInALongStare() {
    Random random = new Random(1);
    int fromState = 0;
    for (int stars = 0; stars < 50; stars++) {
      Star star = new Star(3, false);
      for (int visit = 0; visit < 560; visit++) {
        double day = 3 * Math.min(visit, 60) + visit / 2880.0;
        see(star, day, random.nextInt(6), (float) (250 / random.nextDouble(0.0005, 1)));
      }
      fromState += star.fromState;
    }
    assertThat(fromState).isGreaterThan(50 * 500 * 97 / 100);
  }

  @Test
  void theRateRunsFromTheStrongestOfTwoAtOneTimeInAThinnedNight() {
    Star star = new Star(3, false);
    IntStream.range(0, 100).forEach(visit -> see(star, visit * 0.001, 0, 400));
    see(star, 0.2, 0, 500);
    see(star, 0.2, 0, 900);
    see(star, 0.3, 1, 400);
    int before = star.fromState;
    assertThat(see(star, 1.2, 0, 900).doubles(AlertField.RISE_RATE)[0]).isZero();
    assertThat(star.fromState).isEqualTo(before + 1);
  }

  /** Adds a detection, and gives its alert. */
  private static AlertColumns see(Star star, double day, int band, float flux) {
    long id = Ids.alertId(star.curve.size() + 1L, 0);
    star.curve.add(new Seen(id, 60_000 + day, band, flux, 50, 0));
    return HeadReader.decode(star.recipe.schema(), star.alertsFrom(Ids.exposureOf(id)).get(id), 1);
  }

  /** A random cadence and light curve, with or without each kind of mischief. */
  private static final class Sky {
    private final Random random;
    private final double[] gaps;
    private final int bands;
    private final int visitsABand;
    private final double scatter;
    private final double growth;
    private final int oddEvery;
    private final int disorderEvery;
    private final int twinsEvery;
    private final boolean isZero;
    private double mjd = 60_000;
    private int band;

    Sky(Random random) {
      this.random = random;
      gaps = CADENCES[random.nextInt(CADENCES.length)];
      bands = random.nextInt(1, 7);
      visitsABand = random.nextBoolean() ? 1 : 25;
      scatter = random.nextInt(4) * 0.6;
      growth = random.nextInt(-1, 3) * 0.008;
      oddEvery = sometimes(3, 30);
      disorderEvery = sometimes(3, 40);
      twinsEvery = sometimes(2, 4);
      isZero = random.nextInt(20) == 0;
    }

    private int sometimes(int inOneOf, int every) {
      return random.nextInt(inOneOf) == 0 ? every : Integer.MAX_VALUE;
    }

    void observe(long exposure, Star star) {
      mjd += random.nextInt(150) == 0 ? random.nextInt(200) : gaps[random.nextInt(gaps.length)];
      band = random.nextInt(visitsABand) == 0 ? random.nextInt(bands) : band;
      double time = mjd;
      if (random.nextInt(disorderEvery) == 0 && exposure > 1) {
        time = random.nextBoolean() ? star.curve.getLast().mjd : mjd + random.nextInt(-50, 2);
      }
      for (int chip = 0; chip == 0 || random.nextInt(twinsEvery) == 0; chip++) {
        float flux = (float) (1000 * Math.exp(growth * exposure + scatter * random.nextGaussian()));
        flux = isZero ? ODD[random.nextInt(2)] : orOdd(flux);
        int flags = random.nextInt(9) == 0 ? random.nextInt() : 0;
        star.curve.add(
            new Seen(Ids.alertId(exposure, Ids.key(chip, 0)), time, band, flux, orOdd(60), flags));
      }
      if (random.nextInt(120) == 0) {
        BitSet chips = BitSet.valueOf(new long[] {random.nextInt(1, 4)});
        long gone = Math.max(1, exposure - random.nextLong(2) * random.nextInt(100));
        star.withdrawn.add(new Withdrawal(gone, chips, exposure + random.nextInt(1, 4)));
      }
    }

    private float orOdd(float value) {
      return random.nextInt(oddEvery) == 0 ? ODD[random.nextInt(ODD.length)] : value;
    }
  }

  @ParameterizedTest
  @CsvSource({"3000, 0.00001", "100, 0.002", "20, 0.002", "1, 0", "3000, 0.1"})
  void aSteadyStarCostsAFewRowsAnAlertAtAnyCadence(int visitsANight, double gapDays) {
    Random random = new Random(visitsANight);
    long walkedRows = 0;
    for (int stars = 0; stars < 10; stars++) {
      Star star = new Star(3, false);
      for (int visit = 0; visit < 3000; visit++) {
        int night = visit / visitsANight;
        double mjd = 60_000 + night + visit % visitsANight * gapDays;
        float flux = (float) (1000 * Math.exp(0.3 * random.nextGaussian()));
        star.curve.add(new Seen(Ids.alertId(visit + 1, 0), mjd, random.nextInt(6), flux, 50, 0));
        star.alertsFrom(visit + 1);
      }
      walkedRows += star.walkedRows;
      assertThat(star.state).extracting(ObjectState::heapBytes).matches(bytes -> bytes < 16 << 10);
    }
    assertThat(walkedRows / 30_000).as("of a mean history of 1,500").isLessThan(40);
  }

  @Test
  void aLightAlertAndItsHistoryMakeTheWholeOne() {
    int plain = 0;
    for (int seed = 0; seed < 9; seed++) {
      Star star = new Star(1 + seed % 3, false);
      Sky sky = new Sky(new Random(seed * 1_000_003L));
      for (long exposure = 1; exposure <= 200; exposure++) {
        byte[] history = records(star.curve).bytes();
        sky.observe(exposure, star);
        long[] id = {star.curve.getLast().id};
        byte[] bytes = star.walked(id, false).bytes(0);
        LightAlert light = new LightAlert(star.recipe.schema(), bytes, 0, bytes.length);
        ByteBuffer whole = ByteBuffer.allocate(light.mostWholeBytes());
        byte[] list =
            light.listWithdrawn(
                history, history.length, new Withdrawals(star.withdrawn).asOf(exposure));
        light.writeWith(list, () -> whole.put(history), whole);
        assertThat(Arrays.copyOf(whole.array(), whole.position()))
            .isEqualTo(star.walked(id, true).bytes(0));
        plain += list.length == 0 ? 1 : 0;
      }
    }
    assertThat(plain).isBetween(1200, 1799);
  }

  private static long[] objects(long[] alertIds) {
    return Arrays.stream(alertIds).map(_ -> OBJECT).toArray();
  }

  private static LightCurves records(List<Seen> curve) {
    byte[] bytes = new byte[curve.size() * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (Seen it : curve) {
      int flux = Float.floatToIntBits(it.flux);
      int fluxErr = Float.floatToIntBits(it.fluxErr);
      end =
          DetectionCodec.write(it.id, it.mjd, it.band, 10, 5, flux, fluxErr, it.flags, bytes, end);
    }
    return LightCurves.ofRecipe1(new long[] {OBJECT}, Arrays.copyOf(bytes, end), new int[] {end});
  }
}
