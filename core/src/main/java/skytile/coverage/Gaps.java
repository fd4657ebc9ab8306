package skytile.coverage;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;

/**
 * The sky within a square that none of some exposures covered: what lies beside their field,
 * between chips that never moved, or in the place of a dead chip. It is kept as convex polygons in
 * each cell of a grid. It may lack some of that sky, but never holds a point of a chip, so it only
 * saves work. One thread makes it, and then any may read it.
 */
final class Gaps {
  /** A cell is then about as large as a chip. */
  private static final int ACROSS = 16;

  private static final double CELL = Square.SIDE / ACROSS;

  /** Enough for a cell where four chips meet that are not in line. */
  private static final int MAX_POLYGONS = 12;

  private static final double LEAST_TOLERANCE = 1e-8;

  /** More than the width of its edges adds to a chip at its sharpest corner. */
  private static final double SLACK = 1e-7;

  /** Twice what 64 visits cost with 256 chips that jitter and turn, the dearest real camera. */
  private static final long MOST_WORK = 3_400_000;

  private static final int CUT_WORK = 8;

  private final Square square;
  private final Position centre;
  private final Angle centreRa;
  private final Angle centreDec;
  private final double reachDeg;

  /** Null for a cell that no chip has touched. */
  private final double[][] @Nullable [] cells = new double[ACROSS * ACROSS][][];

  /** Of each cell's tolerance. */
  private final byte[] doublings = new byte[ACROSS * ACROSS];

  /** Polygons tested, with each that was cut counted as {@link #CUT_WORK}. */
  private long work;

  /** At first it is the whole square. */
  Gaps(Square square) {
    this.square = square;
    centre = square.centre().position();
    centreRa = Angle.of(centre.raDeg());
    centreDec = Angle.of(centre.decDeg());
    reachDeg = square.reachDeg();
  }

  /** For a direction within its square. */
  boolean holds(Vector direction) {
    Vector turned = square.turned(direction);
    double u = turned.x() / turned.z();
    double v = turned.y() / turned.z();
    double[][] polygons = cells[index(v - square.leastV()) * ACROSS + index(u - square.leastU())];
    if (polygons == null) {
      return true;
    }
    for (double[] polygon : polygons) {
      if (Polygon.holds(polygon, u, v)) {
        return true;
      }
    }
    return false;
  }

  /** Takes one more exposure's chips away, or everything once that has cost too much. */
  void subtract(Coverage coverage) {
    for (Coverage.Chip chip : coverage.near(centre, reachDeg)) {
      subtract(chip);
      if (isGivenUp()) {
        Arrays.fill(cells, new double[0][]);
        return;
      }
    }
  }

  /** Then it holds nothing, so each of its visits is tested. */
  boolean isGivenUp() {
    return work > MOST_WORK;
  }

  /** Keeps what is also in the gaps of other exposures. */
  void intersect(Gaps other) {
    for (int cell = 0; cell < cells.length; cell++) {
      double[][] own = cells[cell];
      double[][] others = other.cells[cell];
      if (own == null) {
        cells[cell] = others;
      } else if (others != null) {
        List<double[]> shared = new ArrayList<>();
        for (double[] one : own) {
          for (double[] another : others) {
            keep(Polygon.shared(one, another), shared);
          }
        }
        set(cell, shared);
      }
    }
  }

  /** For each cell its count of polygons, or -1, and for each of those its length and its bits. */
  long[] pack() {
    LongStream.Builder packed = LongStream.builder();
    for (double[][] polygons : cells) {
      packed.add(polygons == null ? -1 : polygons.length);
      for (int each = 0; polygons != null && each < polygons.length; each++) {
        packed.add(polygons[each].length);
        Arrays.stream(polygons[each]).mapToLong(Double::doubleToLongBits).forEach(packed);
      }
    }
    return packed.build().toArray();
  }

  static Gaps unpack(Square square, long[] packed) {
    Gaps gaps = new Gaps(square);
    LongBuffer in = LongBuffer.wrap(packed);
    for (int cell = 0; cell < gaps.cells.length; cell++) {
      int count = (int) in.get();
      if (count >= 0) {
        double[][] polygons = new double[count][];
        for (int each = 0; each < count; each++) {
          polygons[each] = new double[(int) in.get()];
          Arrays.setAll(polygons[each], _ -> Double.longBitsToDouble(in.get()));
        }
        gaps.cells[cell] = polygons;
      }
    }
    return gaps;
  }

  long bytes() {
    long bytes = 600 + (long) Integer.BYTES * cells.length;
    for (double[][] polygons : cells) {
      for (int each = 0; polygons != null && each < polygons.length; each++) {
        bytes += 32 + (long) Double.BYTES * polygons[each].length;
      }
    }
    return bytes;
  }

  private void subtract(Coverage.Chip chip) {
    int left = ACROSS;
    int right = -1;
    int bottom = ACROSS;
    int top = -1;
    for (Position place : chip.corners()) {
      Vector corner = square.turned(Angle.direction(centreRa, centreDec, place));
      // A chip that reaches far from the face may touch any cell.
      double slack = corner.z() > 0.25 ? SLACK * 16 : 9;
      double u = corner.x() / Math.max(corner.z(), 0.25) - square.leastU();
      double v = corner.y() / Math.max(corner.z(), 0.25) - square.leastV();
      left = Math.min(left, (int) Math.floor((u - slack) / CELL));
      right = Math.max(right, (int) Math.floor((u + slack) / CELL));
      bottom = Math.min(bottom, (int) Math.floor((v - slack) / CELL));
      top = Math.max(top, (int) Math.floor((v + slack) / CELL));
    }
    double[] normals = null;
    for (int row = Math.max(bottom, 0); row <= Math.min(top, ACROSS - 1); row++) {
      for (int column = Math.max(left, 0); column <= Math.min(right, ACROSS - 1); column++) {
        double[][] polygons = cells[row * ACROSS + column];
        if (polygons != null && polygons.length == 0) {
          continue;
        }
        normals = normals == null ? turnedNormals(chip) : normals;
        polygons = polygons == null ? new double[][] {whole(column, row)} : polygons;
        work += polygons.length;
        if (isTouched(polygons, normals)) {
          work += (long) CUT_WORK * polygons.length;
          set(row * ACROSS + column, without(polygons, normals));
        }
      }
    }
  }

  /** Of the very outline that ingest accepted. Corners that are rounded otherwise may make none. */
  private double[] turnedNormals(Coverage.Chip chip) {
    double[] normals = new double[Quadrilateral.NUMBERS];
    chip.outline().copyTo(normals, 0);
    for (int at = 0; at < normals.length; at += 3) {
      Vector normal = square.turned(new Vector(normals[at], normals[at + 1], normals[at + 2]));
      normals[at] = normal.x();
      normals[at + 1] = normal.y();
      normals[at + 2] = normal.z();
    }
    return normals;
  }

  private double[] whole(int column, int row) {
    return Polygon.square(square.leastU() + column * CELL, square.leastV() + row * CELL, CELL);
  }

  private static boolean isTouched(double[][] polygons, double[] normals) {
    for (double[] polygon : polygons) {
      if (!isOutside(polygon, normals)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOutside(double[] polygon, double[] normals) {
    for (int at = 0; at < normals.length; at += 3) {
      if (Polygon.isAbove(polygon, -normals[at], -normals[at + 1], -normals[at + 2])) {
        return true;
      }
    }
    return false;
  }

  /** What lies beyond each edge of the chip is a piece, so pieces overlap, and stay large. */
  private static List<double[]> without(double[][] polygons, double[] normals) {
    List<double[]> pieces = new ArrayList<>();
    for (double[] polygon : polygons) {
      if (isOutside(polygon, normals)) {
        pieces.add(polygon);
        continue;
      }
      for (int at = 0; at < normals.length; at += 3) {
        keep(Polygon.above(polygon, -normals[at], -normals[at + 1], -normals[at + 2]), pieces);
      }
    }
    return pieces;
  }

  private static void keep(double @Nullable [] polygon, List<double[]> kept) {
    if (polygon != null && Polygon.area(polygon) > 0) {
      kept.add(polygon);
    }
  }

  /**
   * Keeps a cell's largest polygons, and none that lies within another. If those are too many, the
   * cell's pointings jitter, and from then on it suffices to lie nearly within another.
   */
  private void set(int cell, List<double[]> polygons) {
    polygons.sort(Comparator.comparingDouble(Polygon::area).reversed());
    double[][] kept = new double[MAX_POLYGONS][];
    int count = 0;
    for (double[] polygon : polygons) {
      double tolerance = Math.scalb(LEAST_TOLERANCE, doublings[cell]);
      int larger = 0;
      while (larger < count && !Polygon.nearlyHolds(kept[larger], polygon, tolerance)) {
        larger++;
      }
      if (larger == MAX_POLYGONS) {
        doublings[cell]++;
        set(cell, polygons);
        return;
      }
      if (larger == count) {
        kept[count++] = polygon;
      }
    }
    cells[cell] = Arrays.copyOf(kept, count);
  }

  private static int index(double intoSquare) {
    return Math.clamp((long) (intoSquare / CELL), 0, ACROSS - 1);
  }
}
