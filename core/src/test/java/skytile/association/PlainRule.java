package skytile.association;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.sky.Healpix;
import skytile.sky.Vector;

/** The association rule as it is stated: every pair, one sorted list, no index. */
final class PlainRule {
  private static final long NONE = -1;
  private static final double MICROARCSEC = 648_000e6 / Math.PI;
  private static final Vector ZERO = new Vector(0, 0, 0);

  private record Known(long id, Vector anchor, double n, double east, double north, long last) {
    Vector eastAxis() {
      double cosDec = Math.sqrt(anchor.x() * anchor.x() + anchor.y() * anchor.y());
      return new Vector(-anchor.y() / cosDec, anchor.x() / cosDec, 0);
    }

    Vector northAxis() {
      double cosDec = Math.sqrt(anchor.x() * anchor.x() + anchor.y() * anchor.y());
      return new Vector(-anchor.z() * eastAxis().y(), anchor.z() * eastAxis().x(), cosDec);
    }
  }

  private record Gap(int row, Known object, double east, double north) {
    double squared() {
      return east * east + north * north;
    }
  }

  private record Claim(double strength, long objectId, int row, boolean asTwin) {}

  private final Exposure exposure;
  private final double unit;
  private final List<Vector> at;
  private final List<List<Known>> candidates;
  private final long[] crowd;
  private final Vector[] shift = new Vector[256];
  private final double[] variance = new double[256];
  private final boolean weighsAge;
  private final double[] factor = new double[4];
  private final double[] chipDensity = new double[256];
  private final long[] marks;

  private PlainRule(Exposure exposure, KnownObjects known, double radiusArcsec, int recipe) {
    weighsAge = recipe >= 4;
    this.exposure = exposure;
    unit = radiusArcsec / 2;
    at = rows().mapToObj(row -> Vector.of(exposure.ra()[row], exposure.dec()[row])).toList();
    List<Known> objects = IntStream.range(0, known.size()).mapToObj(i -> object(known, i)).toList();
    double reach = Vector.chordSquaredOf(3 * unit);
    candidates =
        at.stream()
            .map(
                v ->
                    objects.stream()
                        .filter(o -> v.chordSquared(o.anchor) <= reach)
                        .sorted(Comparator.comparingDouble(o -> v.chordSquared(o.anchor)))
                        .limit(8)
                        .sorted(Comparator.comparingLong(Known::id))
                        .toList())
            .toList();
    long[] cells = rows().mapToLong(row -> Healpix.parent(ownId(row), 13)).toArray();
    crowd =
        Arrays.stream(cells).map(c -> Arrays.stream(cells).filter(d -> d == c).count()).toArray();
    rows().map(this::chip).distinct().forEach(chip -> chipDensity[chip] = densityOfChip(chip));
    long[] x =
        rows()
            .filter(row -> ones(row) > 0)
            .mapToLong(
                row -> candidates.get(row).stream().filter(o -> o.n == 1).toList().getLast().last)
            .sorted()
            .toArray();
    marks =
        IntStream.rangeClosed(1, x.length < 30 ? 0 : 7)
            .mapToLong(j -> x[x.length - 1 - x.length / (1 << j)])
            .toArray();
  }

  private long ones(int row) {
    long ones = candidates.get(row).stream().filter(o -> o.n == 1).count();
    return Math.max(0, Math.min(ones, candidates.get(row).size() - 1L));
  }

  private double area(int row) {
    double q = MICROARCSEC / (unit * 1e6);
    double[] chords =
        candidates.get(row).stream()
            .mapToDouble(o -> at.get(row).chordSquared(o.anchor))
            .sorted()
            .toArray();
    return Math.PI * (chords.length < 8 ? 9 : chords[7] * q * q);
  }

  private double densityOfChip(int chip) {
    int[] own = rows().filter(row -> chip(row) == chip).toArray();
    int[] sample = own.length >= 30 ? own : rows().toArray();
    long parts = Arrays.stream(sample).mapToLong(row -> (long) Math.rint(area(row) * 1024)).sum();
    return Arrays.stream(sample).mapToLong(this::ones).sum() / ((parts + 1) / 1024.0);
  }

  static Decision decide(Exposure exposure, KnownObjects known, double radiusArcsec, int recipe) {
    PlainRule rule = new PlainRule(exposure, known, radiusArcsec, recipe);
    int[] shifts = rule.calibrate();
    long[] objects = rule.join(known);
    byte[] confidences = new byte[objects.length];
    rule.rows().forEach(row -> confidences[row] = rule.confidence(row, objects[row]));
    rule.found(objects);
    long founded =
        Arrays.stream(objects)
            .distinct()
            .filter(id -> Arrays.binarySearch(known.ids(), id) < 0)
            .count();
    return new Decision(objects, confidences, shifts, OptionalInt.of((int) founded));
  }

  private Known object(KnownObjects known, int i) {
    double n = (double) known.counts()[i];
    double east = known.eastSums()[i] / n / (unit * 1e6);
    double north = known.northSums()[i] / n / (unit * 1e6);
    double kept = Math.min(1, 3 / Math.sqrt(east * east + north * north));
    return new Known(
        known.ids()[i],
        Healpix.centreVector(known.ids()[i]),
        n,
        east * kept,
        north * kept,
        known.lastExposures()[i]);
  }

  private int[] calibrate() {
    Arrays.fill(shift, ZERO);
    List<Gap> plain = nearestGaps();
    int[] chips = rows().map(this::chip).distinct().sorted().toArray();
    for (int chip : chips) {
      shift[chip] = sample(plain, chip).map(this::medianShift).orElse(ZERO);
    }
    List<Gap> shifted = nearestGaps();
    int[] shifts = {};
    List<Gap> graded = new ArrayList<>();
    for (int chip : chips) {
      boolean helps = scatter(shifted, chip) < scatter(plain, chip) / 2;
      variance[chip] = Math.max(0.05 * 0.05, scatter(helps ? shifted : plain, chip));
      shift[chip] = helps ? shift[chip] : ZERO;
      (helps ? shifted : plain)
          .stream().filter(gap -> chip(gap.row) == chip && gap.object.n >= 3).forEach(graded::add);
      shiftSmallChip(chip, plain.stream().filter(gap -> chip(gap.row) == chip).toList());
      if (shift[chip].dot(shift[chip]) > 0) {
        shifts = Arrays.copyOf(shifts, 3 * chip + 3);
        shifts[3 * chip] = (int) shift[chip].x();
        shifts[3 * chip + 1] = (int) shift[chip].y();
        shifts[3 * chip + 2] = (int) shift[chip].z();
      }
    }
    Arrays.setAll(
        factor, grade -> factorOf(graded.stream().filter(gap -> grade(gap.row) == grade).toList()));
    return shifts;
  }

  private double factorOf(List<Gap> gaps) {
    return gaps.size() < 30
        ? 1
        : scatter(gaps.stream().mapToDouble(gap -> value(gap) / variance[chip(gap.row)]));
  }

  private int grade(int row) {
    double strength = Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]);
    return (int) IntStream.of(7, 12, 25).filter(from -> strength >= from).count();
  }

  private List<Gap> nearestGaps() {
    return rows().boxed().flatMap(row -> nearestGap(row).stream()).toList();
  }

  private Optional<Gap> nearestGap(int row) {
    return candidates.get(row).stream()
        .map(o -> gap(row, o))
        .min(
            Comparator.comparingDouble(
                gap -> gap.squared() / (weighsAge ? Math.min(gap.object.n, 30) : 1)));
  }

  private void shiftSmallChip(int chip, List<Gap> plain) {
    if (plain.size() >= 5 && plain.size() < 30) {
      Vector common = shift[chip];
      double withCommon = median(plain, gap -> value(nearestGap(gap.row).orElseThrow()));
      shift[chip] = medianShift(plain);
      double withOwn = median(plain, gap -> value(nearestGap(gap.row).orElseThrow()));
      shift[chip] = withCommon > 10 * Math.max(withOwn, variance[chip]) ? shift[chip] : common;
    }
  }

  private Optional<List<Gap>> sample(List<Gap> gaps, int chip) {
    List<Gap> own = gaps.stream().filter(gap -> chip(gap.row) == chip).toList();
    return Optional.of(own.size() >= 30 ? own : gaps).filter(some -> some.size() >= 30);
  }

  private Vector medianShift(List<Gap> gaps) {
    return new Vector(along(gaps, Vector::x), along(gaps, Vector::y), along(gaps, Vector::z));
  }

  private double along(List<Gap> gaps, ToDoubleFunction<Vector> axis) {
    ToDoubleFunction<Gap> component =
        g ->
            g.east * axis.applyAsDouble(g.object.eastAxis())
                + g.north * axis.applyAsDouble(g.object.northAxis());
    return Math.rint(median(gaps, component) * (unit * 1e6));
  }

  private static double median(List<Gap> gaps, ToDoubleFunction<Gap> value) {
    return gaps.stream().mapToDouble(value).sorted().toArray()[gaps.size() / 2];
  }

  private static double value(Gap gap) {
    return gap.squared() / (1 + 1 / gap.object.n);
  }

  private double scatter(List<Gap> gaps, int chip) {
    return sample(gaps, chip)
        .map(some -> scatter(some.stream().mapToDouble(PlainRule::value)))
        .orElse(0.3 * 0.3);
  }

  private static double scatter(DoubleStream values) {
    double[] x = values.sorted().toArray();
    double m = x[x.length / 4];
    for (int round = 0; round < 3; round++) {
      double limit = 8 * m;
      m = x[(int) Arrays.stream(x).filter(value -> value <= limit).count() / 2];
    }
    return 1.5 * m;
  }

  private long[] join(KnownObjects known) {
    List<Claim> claims = new ArrayList<>();
    for (int row = 0; row < at.size(); row++) {
      for (Known object : candidates.get(row)) {
        double twinCost = weighsAge ? 100 * Math.max(1, object.n / 5) : 100;
        claims.add(new Claim(odds(row, object), object.id, row, false));
        claims.add(new Claim(odds(row, object, fit(row, object), twinCost), object.id, row, true));
      }
    }
    claims.removeIf(claim -> claim.strength <= 1);
    claims.sort(
        Comparator.comparingDouble(Claim::strength)
            .reversed()
            .thenComparingLong(Claim::objectId)
            .thenComparingInt(Claim::row));
    long[] objects = new long[at.size()];
    Arrays.fill(objects, NONE);
    Map<Long, Integer> takers = new HashMap<>();
    for (Claim claim : claims) {
      if (objects[claim.row] == NONE) {
        Integer taker = takers.putIfAbsent(claim.objectId, claim.row);
        if (taker == null || (claim.asTwin && areNear(taker, claim.row))) {
          objects[claim.row] = claim.objectId;
        }
      }
    }
    double minute = Vector.chordSquaredOf(60);
    for (int row : rows().filter(each -> objects[each] == NONE).toArray()) {
      List<Known> own = candidates.get(row);
      double full = weighsAge && alpha(row) <= 0.1 ? 1 : 2;
      if (own.size() == 1
          && at.stream().filter(v -> v.chordSquared(at.get(row)) < minute).count() == 1
          && (odds(row, own.getFirst()) > 0
              || at.get(row).chordSquared(own.getFirst().anchor)
                  <= Vector.chordSquaredOf(2 * unit))) {
        objects[row] = own.getFirst().id;
      } else if (Arrays.binarySearch(known.ids(), ownId(row)) >= 0) {
        objects[row] = ownId(row);
      } else if (own.size() == 8
          && own.stream()
              .allMatch(
                  o -> at.get(row).chordSquared(o.anchor) <= Vector.chordSquaredOf(full * unit))) {
        objects[row] = nearestGap(row).orElseThrow().object.id;
      }
    }
    return objects;
  }

  private byte confidence(int row, long objectId) {
    double chosen = objectId == NONE ? 1 : 0;
    double all = 1;
    double neighbour = 0;
    for (Known object : candidates.get(row)) {
      if (object.id == objectId) {
        chosen = odds(row, object);
        neighbour = odds(row, object, near(0, variance(row, object)), 1) / 300;
      }
      all += odds(row, object);
    }
    return (byte) (int) Math.rint(255 * (chosen / (all + neighbour)));
  }

  private void found(long[] objects) {
    Comparator<Integer> weakestFirst =
        Comparator.comparingDouble(
            row -> Exposure.strength(exposure.flux()[row], exposure.fluxErr()[row]));
    List<Integer> founders = new ArrayList<>();
    for (int row :
        rows()
            .filter(each -> objects[each] == NONE)
            .boxed()
            .sorted(weakestFirst.reversed())
            .toList()) {
      int founder =
          founders.stream()
              .filter(other -> areNear(row, other) && isTwin(row, other))
              .min(
                  Comparator.<Integer>comparingDouble(
                          other -> at.get(other).chordSquared(at.get(row)))
                      .thenComparingInt(other -> other))
              .orElse(row);
      if (founder == row) {
        founders.add(row);
      }
      objects[row] = ownId(founder);
    }
  }

  private boolean areNear(int row, int other) {
    return at.get(row).chordSquared(at.get(other)) < Vector.chordSquaredOf(0.5 * unit);
  }

  private boolean isTwin(int row, int founder) {
    double perRadian = MICROARCSEC / (unit * 1e6);
    double squared = at.get(row).chordSquared(at.get(founder)) * perRadian * perRadian;
    return squared < 0.1 * 0.1
        || alpha(row) > 3
        || density(squared, variance[chip(row)] + variance[chip(founder)]) / alpha(row) > 100;
  }

  private double odds(int row, Known object) {
    return odds(row, object, fit(row, object), 1);
  }

  private double odds(int row, Known object, double fit, double cost) {
    double byCount = object.n * fit / alpha(row) / cost;
    return weighsAge ? Math.min(byCount, most(row, object) * fit) : byCount;
  }

  private double most(int row, Known object) {
    double rho = Math.max(0.0001, Math.max(chipDensity[chip(row)], (ones(row) - 2) / area(row)));
    double freshness =
        Math.pow(2, (double) Arrays.stream(marks).filter(m -> m < object.last).count());
    double merit = 1 + 2 * (object.n - 1) + 0.15 * (freshness - 1);
    double reach = 1 + 0.001 * (object.n - 1) / (rho * rho);
    return Math.max(merit * reach / (10 * rho / (1 + rho)), 18 * variance[chip(row)]);
  }

  private double fit(int row, Known object) {
    Gap gap = gap(row, object);
    Gap ahead = new Gap(row, object, gap.east - object.east, gap.north - object.north);
    double doubt = weighsAge ? 0.01 * new Gap(row, object, object.east, object.north).squared() : 0;
    return near(gap.squared(), variance(row, object))
        + 0.3 * near(ahead.squared(), variance(row, object) + doubt);
  }

  private double variance(int row, Known object) {
    double ofChip = variance[chip(row)];
    double w = factor[grade(row)];
    double own = Math.max(0.05 * 0.05, ofChip * Math.min(w, Math.max(1, 0.6 * w)));
    return weighsAge ? own + Math.max(own, ofChip) / object.n : ofChip * (1 + 1 / object.n);
  }

  private static double near(double squared, double variance) {
    return squared > 4 ? 0 : density(squared, variance);
  }

  private static double density(double squared, double variance) {
    double t = 1 + squared / (4 * variance);
    return 1 / (2 * Math.PI * variance * t * t * t);
  }

  private double alpha(int row) {
    return 0.002 + 3 * (crowd[row] - 1) * unit * unit / 664;
  }

  private Gap gap(int row, Known object) {
    return new Gap(
        row,
        object,
        offset(row, object.eastAxis()) - object.east,
        offset(row, object.northAxis()) - object.north);
  }

  private double offset(int row, Vector axis) {
    return (Math.rint(axis.dot(at.get(row)) * MICROARCSEC) - Math.rint(axis.dot(shift[chip(row)])))
        / (unit * 1e6);
  }

  private IntStream rows() {
    return IntStream.range(0, exposure.size());
  }

  private int chip(int row) {
    return Ids.chipOf(exposure.keys()[row]);
  }

  private long ownId(int row) {
    return Healpix.index(29, exposure.ra()[row], exposure.dec()[row]);
  }
}
