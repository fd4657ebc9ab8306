package skytile.coverage;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import skytile.exposure.Coverage;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;

/**
 * One exposure's coverage, made ready for many points. The sky is projected straight onto a plane,
 * which brings no two points further apart, and a grid on that plane lists the few chips that are
 * near each square. Only {@link Quadrilateral} decides; the grid just spares it the others.
 *
 * <p>A walk through thousands of these waits for memory, so all is in two flat arrays.
 */
final class ChipMap implements ChipSummary {
  /** More than rounding and the width of an edge can add to a chip, in radians. */
  private static final double SLACK = 1e-7;

  /** An axis is x, y, z and an offset, which give a direction's place in squares. */
  private static final int AXIS = 4;

  private static final int FIRST_CHIP = 2 * AXIS;

  /** A chip is its outline and then its depth. */
  private static final int CHIP = Quadrilateral.NUMBERS + 1;

  /** The two axes, and then the chips. */
  private final double[] numbers;

  /** Where each square's list begins, and then the lists: offsets of chips, deepest first. */
  private final int[] grid;

  private final int side;

  ChipMap(Coverage coverage) {
    this(coverage, 0);
  }

  /** Its grid also lists the chips that lie up to this many radians further from a square. */
  ChipMap(Coverage coverage, double margin) {
    List<Coverage.Chip> chips =
        coverage.chips().stream()
            .sorted(Comparator.comparingDouble(Coverage.Chip::limitFlux))
            .toList();
    numbers = new double[FIRST_CHIP + CHIP * chips.size()];
    Vector[][] corners = new Vector[chips.size()][Coverage.CORNERS];
    for (int chip = 0; chip < corners.length; chip++) {
      List<Position> positions = chips.get(chip).corners();
      Arrays.setAll(corners[chip], corner -> positions.get(corner).vector());
      int at = FIRST_CHIP + CHIP * chip;
      Quadrilateral.of(Arrays.asList(corners[chip])).copyTo(numbers, at);
      numbers[at + Quadrilateral.NUMBERS] = chips.get(chip).limitFlux();
    }
    // Along one chip's edge, the grid lies square to a camera's other chips too.
    Vector first = corners[0][0].normalWith(corners[0][1]);
    side = (int) Math.ceil(2 * Math.sqrt(corners.length));
    Axis across = new Axis(corners, first, side, margin);
    Axis up = new Axis(corners, first.normalWith(corners[0][0]), side, margin);
    across.copyTo(numbers, 0);
    up.copyTo(numbers, AXIS);

    int[] ends = new int[side * side + 1];
    ends[0] = ends.length;
    for (int chip = 0; chip < corners.length; chip++) {
      forSquares(chip, across, up, square -> ends[square]++);
    }
    for (int square = 1; square < ends.length; square++) {
      ends[square] += ends[square - 1];
    }
    int[] filled = Arrays.copyOf(ends, ends[side * side]);
    for (int chip = corners.length - 1; chip >= 0; chip--) {
      int at = FIRST_CHIP + CHIP * chip;
      forSquares(chip, across, up, square -> filled[--filled[square]] = at);
    }
    grid = filled;
  }

  /** One direction of the grid, and how far each chip reaches along it. */
  private static final class Axis {
    final Vector unit;
    final double[] least;
    final double[] most;
    final double start;
    final double squaresPerRadian;

    Axis(Vector[][] corners, Vector unit, int squares, double margin) {
      this.unit = unit;
      least = new double[corners.length];
      most = new double[corners.length];
      for (int chip = 0; chip < corners.length; chip++) {
        double low = 1;
        double high = -1;
        double bulge = 0; // of the sphere, over the flat shape between the corners
        for (Vector corner : corners[chip]) {
          low = Math.min(low, unit.dot(corner));
          high = Math.max(high, unit.dot(corner));
          bulge = Math.max(bulge, corner.chordSquared(corners[chip][0]) / 2);
        }
        least[chip] = low - bulge - SLACK - margin;
        most[chip] = high + bulge + SLACK + margin;
      }
      start = Arrays.stream(least).min().orElseThrow();
      squaresPerRadian = squares / (Arrays.stream(most).max().orElseThrow() - start);
    }

    double inSquares(double along) {
      return (along - start) * squaresPerRadian;
    }

    void copyTo(double[] numbers, int at) {
      numbers[at] = unit.x() * squaresPerRadian;
      numbers[at + 1] = unit.y() * squaresPerRadian;
      numbers[at + 2] = unit.z() * squaresPerRadian;
      numbers[at + 3] = inSquares(0);
    }
  }

  private void forSquares(int chip, Axis across, Axis up, IntConsumer visitor) {
    int left = clipped(across.inSquares(across.least[chip]));
    int right = clipped(across.inSquares(across.most[chip]));
    int top = clipped(up.inSquares(up.most[chip]));
    for (int row = clipped(up.inSquares(up.least[chip])); row <= top; row++) {
      for (int column = left; column <= right; column++) {
        visitor.accept(row * side + column);
      }
    }
  }

  /** What lies beyond the grid counts as in its outermost square. */
  private int clipped(double squares) {
    return Math.max(0, Math.min((int) squares, side - 1));
  }

  private int along(int axis, Vector direction) {
    return clipped(
        numbers[axis] * direction.x()
            + numbers[axis + 1] * direction.y()
            + numbers[axis + 2] * direction.z()
            + numbers[axis + 3]);
  }

  private int squareOf(Vector direction) {
    return along(AXIS, direction) * side + along(0, direction);
  }

  /** False only if no chip is within this many radians, which must not be over its margin. */
  boolean mayBeWithin(double radians, Vector direction) {
    int square = squareOf(direction);
    int at = grid[square];
    while (at < grid[square + 1] && Quadrilateral.depth(numbers, grid[at], direction) < -radians) {
      at++;
    }
    return at < grid[square + 1];
  }

  @Override
  public double limitAt(Vector direction) {
    int square = squareOf(direction);
    for (int at = grid[square]; at < grid[square + 1]; at++) {
      if (Quadrilateral.contains(numbers, grid[at], direction)) {
        return numbers[grid[at] + Quadrilateral.NUMBERS];
      }
    }
    return 0;
  }

  @Override
  public long bytes() {
    return 200 + (long) Double.BYTES * numbers.length + (long) Integer.BYTES * grid.length;
  }
}
