package skytile.coverage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import skytile.coverage.VisitPage.VisitsWanted;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * The exposures that have coverage, filed by the HEALPix cell of their centre. Each takes three
 * longs: its id and band, its time, and a ball round its chips in four 16-bit numbers. For one
 * thread.
 */
final class CoveredExposures {
  /** Cells of 3.7 degrees, about as large as an exposure. */
  private static final int ORDER = 4;

  static final int LONGS = 3;

  /** A field is deep once a cell has this many exposures, which no wide survey gives it. */
  private static final int DEEP_VISITS = 4096;

  private static final int MAX_DEEP_FIELDS = 8;
  private static final int BAND_BITS = 3;

  /** Steps in a radian. Rounding moves a centre by under one, so each radius has one to spare. */
  private static final double STEPS = 16_000;

  private static final class Cell {
    final Vector centre;
    final LongArrayList exposures = new LongArrayList();

    /** No chip of its exposures is further from its centre than this chord. */
    double reach;

    /** At how many exposures it is next given as a deep field. */
    int deepAt = DEEP_VISITS;

    Cell(int index) {
      centre = Healpix.centreVector(ORDER, index);
    }

    long id(int at) {
      return CoveredExposures.id(exposures.elements(), at * LONGS);
    }

    int size() {
      return exposures.size() / LONGS;
    }
  }

  private final Cell[] byIndex = new Cell[(int) Healpix.cellCount(ORDER)];
  private final List<Cell> inUse = new ArrayList<>();

  boolean isEmpty() {
    return inUse.isEmpty();
  }

  /** No longs, if it has no coverage. */
  static LongStream pack(ExposureRecord exposure) {
    return exposure.covered().stream()
        .map(Footprint::cone)
        .flatMapToLong(
            cone ->
                LongStream.of(
                    exposure.id() << BAND_BITS | exposure.band().code(),
                    Double.doubleToLongBits(exposure.mjd()),
                    steps(cone.centre().x())
                        | steps(cone.centre().y()) << 16
                        | steps(cone.centre().z()) << 32
                        | (steps(cone.chord()) + 2) << 48));
  }

  /** Takes packed exposures by rising id. */
  void add(long[] packed) {
    for (int at = 0; at < packed.length; at += LONGS) {
      long ball = packed[at + 2];
      Vector centre = centre(ball);
      Position place = centre.position();
      int index = (int) Healpix.index(ORDER, place.raDeg(), place.decDeg());
      if (byIndex[index] == null) {
        byIndex[index] = new Cell(index);
        inUse.add(byIndex[index]);
      }
      Cell cell = byIndex[index];
      cell.reach = Math.max(cell.reach, reach(ball, cell.centre));
      cell.exposures.addElements(cell.exposures.size(), packed, at, LONGS);
    }
  }

  /** No point of a ball is further from a direction than this chord. */
  static double reach(long ball, Vector from) {
    return Math.sqrt(centre(ball).chordSquared(from)) + radius(ball);
  }

  static Vector centre(long ball) {
    return new Vector(coordinate(ball, 0), coordinate(ball, 1), coordinate(ball, 2));
  }

  private static double coordinate(long ball, int axis) {
    return (short) (ball >> (16 * axis)) * (1 / STEPS);
  }

  private static double radius(long ball) {
    return (ball >>> 48) * (1 / STEPS);
  }

  private static long steps(double length) {
    return Math.round(length * STEPS) & 0xffff;
  }

  static long id(long[] packed, int at) {
    return packed[at] >>> BAND_BITS;
  }

  static int bandCode(long[] packed, int at) {
    return (int) packed[at] & (1 << BAND_BITS) - 1;
  }

  static double mjd(long[] packed, int at) {
    return Double.longBitsToDouble(packed[at + 1]);
  }

  static long ball(long[] packed, int at) {
    return packed[at + 2];
  }

  static boolean holds(long ball, Vector direction) {
    return direction.chordSquared(coordinate(ball, 0), coordinate(ball, 1), coordinate(ball, 2))
        <= square(radius(ball));
  }

  /** Those of a range whose chips may touch a square, packed, in no order. */
  long[] near(Square square, long afterId, long lastId) {
    Vector centre = square.centre();
    LongArrayList found = new LongArrayList();
    for (Cell cell : inUse) {
      if (centre.chordSquared(cell.centre) > square(cell.reach + Square.REACH)) {
        continue;
      }
      long[] packed = cell.exposures.elements();
      for (int each = Bisection.first(cell.size(), it -> cell.id(it) > afterId);
          each < cell.size() && cell.id(each) <= lastId;
          each++) {
        long ball = ball(packed, each * LONGS);
        if (square.mayTouch(centre(ball), radius(ball))) {
          found.addElements(found.size(), packed, each * LONGS, LONGS);
        }
      }
    }
    return found.toLongArray();
  }

  /** A cell only grows, so any thread may read the exposures that it had at one moment. */
  record CellSoFar(long[] packed, int size) {}

  List<CellSoFar> cellsNear(Vector place) {
    return inUse.stream()
        .filter(cell -> place.chordSquared(cell.centre) <= square(cell.reach))
        .map(cell -> new CellSoFar(cell.exposures.elements(), cell.size()))
        .toList();
  }

  /**
   * The first so many of those cells' exposures whose balls hold the place, packed, by rising id.
   */
  static long[] holding(List<CellSoFar> cells, VisitsWanted wanted, int count) {
    Vector place = Vector.of(wanted.raDeg(), wanted.decDeg());
    TreeMap<Long, long[]> found = new TreeMap<>();
    long lastId = wanted.asOf();
    for (CellSoFar cell : cells) {
      long[] packed = cell.packed();
      int first = Bisection.first(cell.size(), it -> id(packed, it * LONGS) >= wanted.fromId());
      for (int at = first * LONGS;
          at < cell.size() * LONGS && id(packed, at) <= lastId;
          at += LONGS) {
        double mjd = mjd(packed, at);
        if (mjd >= wanted.fromMjd() && mjd <= wanted.untilMjd() && holds(ball(packed, at), place)) {
          found.put(id(packed, at), Arrays.copyOfRange(packed, at, at + LONGS));
          lastId = found.size() > count ? found.pollLastEntry().getKey() : lastId;
        }
      }
    }
    return found.values().stream().flatMapToLong(Arrays::stream).toArray();
  }

  /** As {@link CoverageIndex#takeDeepFields}. */
  List<Cone> takeDeepFields() {
    List<Cell> due = inUse.stream().filter(cell -> cell.size() >= cell.deepAt).toList();
    due.forEach(cell -> cell.deepAt = cell.size() + DEEP_VISITS / 4);
    return due.stream()
        .sorted(Comparator.comparingInt(Cell::size).reversed())
        .limit(MAX_DEEP_FIELDS)
        .map(cell -> new Cone(cell.centre, Math.toDegrees(cell.reach) * 3600))
        .toList();
  }

  private static double square(double value) {
    return value * value;
  }
}
