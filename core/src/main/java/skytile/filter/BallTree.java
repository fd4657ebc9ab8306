package skytile.filter;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.ObjDoubleConsumer;
import skytile.sky.Vector;

/**
 * Balls in space, under a binary tree of balls that enclose them. A cone on the sky is the ball
 * about its centre whose radius is its chord, and a point is a ball of radius 0, so RA 0 and the
 * poles are no special cases.
 *
 * <p>A node is x, y, z, a radius and a link. Its left subtree follows it at once. A parent's link
 * is where its right subtree starts, and a leaf's is the complement of its row, which is negative.
 */
record BallTree(double[] nodes) {
  private static final int RADIUS = 3;
  private static final int LINK = 4;
  private static final int STRIDE = 5;

  /** Favours splitting the balls over splitting the points, which leaves fewer pairs to test. */
  private static final int BIAS = 4;

  static BallTree of(int size, IntFunction<Vector> centreOfRow, IntToDoubleFunction chordOfRow) {
    Builder builder = new Builder(size);
    for (int row = 0; row < size; row++) {
      Vector centre = centreOfRow.apply(row);
      builder.columns[0][row] = centre.x();
      builder.columns[1][row] = centre.y();
      builder.columns[2][row] = centre.z();
      builder.columns[RADIUS][row] = chordOfRow.applyAsDouble(row);
    }
    if (size > 0) {
      builder.add(0, 0, size);
    }
    return new BallTree(builder.nodes);
  }

  /** The rows of the points that lie in or on any ball of this tree. */
  BitSet holding(BallTree points) {
    BitSet held = new BitSet();
    if (nodes.length > 0 && points.nodes.length > 0) {
      new Meeting(points, held).meet(0, 0);
    }
    return held;
  }

  /** Whether any ball holds a point, by the same test. */
  boolean holds(double x, double y, double z) {
    return nodes.length > 0 && holds(0, x, y, z);
  }

  private boolean holds(int top, double x, double y, double z) {
    for (int node = top;
        centre(node).chordSquared(x, y, z) <= radius(node) * radius(node);
        node = link(node)) {
      if (isLeaf(node) || holds(node + STRIDE, x, y, z)) {
        return true;
      }
    }
    return false;
  }

  /** How many balls it was made of. */
  int size() {
    return (nodes.length / STRIDE + 1) / 2;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof BallTree that && Arrays.equals(nodes, that.nodes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(nodes);
  }

  /** Takes a ball's row and its centre. */
  interface Ball<T> {
    T of(int row, Vector centre);
  }

  /**
   * The balls that hold the point, by row, and by the same test as {@link #holding}. The list takes
   * eight bytes for each, and makes an element when it is asked for.
   */
  <T> List<T> around(Vector point, Ball<T> element) {
    // A row in the upper half, and its node in the lower.
    LongArrayList leaves = new LongArrayList();
    if (nodes.length > 0) {
      around(0, point, leaves);
    }
    leaves.unstableSort(null);
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        int node = (int) leaves.getLong(index);
        return element.of(~link(node), centre(node));
      }

      @Override
      public int size() {
        return leaves.size();
      }
    };
  }

  private void around(int node, Vector point, LongArrayList leaves) {
    if (centre(node).chordSquared(point) > radius(node) * radius(node)) {
      return;
    }
    if (isLeaf(node)) {
      leaves.add((long) ~link(node) << Integer.SIZE | node);
    } else {
      around(node + STRIDE, point, leaves);
      around(link(node), point, leaves);
    }
  }

  void forEachBall(ObjDoubleConsumer<Vector> centreAndRadius) {
    for (int node = 0; node < nodes.length; node += STRIDE) {
      if (isLeaf(node)) {
        centreAndRadius.accept(centre(node), radius(node));
      }
    }
  }

  /** False only if the given ball overlaps none of these. A near miss may give true. */
  boolean touches(Vector centre, double radius) {
    double[] leaf = {centre.x(), centre.y(), centre.z(), radius, ~0};
    return !holding(new BallTree(leaf)).isEmpty();
  }

  private boolean isLeaf(int node) {
    return nodes[node + LINK] < 0;
  }

  private int link(int node) {
    return (int) nodes[node + LINK];
  }

  private Vector centre(int node) {
    return new Vector(nodes[node], nodes[node + 1], nodes[node + 2]);
  }

  private double radius(int node) {
    return nodes[node + RADIUS];
  }

  /** How much splitting a parent could prune: little, for many wide cones that nearly coincide. */
  private double spread(int node) {
    return radius(node) - Math.min(radius(node + STRIDE), radius(link(node)));
  }

  /** A dual-tree search. Its cost follows the smaller tree's leaves that lie near the other. */
  private final class Meeting {
    private final BallTree points;
    private final BitSet heldRows;

    /** Groups that are held whole, so that balls which overlap do not visit them again. */
    private final BitSet heldGroups = new BitSet();

    Meeting(BallTree points, BitSet heldRows) {
      this.points = points;
      this.heldRows = heldRows;
    }

    void meet(int ball, int group) {
      double[] others = points.nodes;
      double chordSquared =
          centre(ball).chordSquared(others[group], others[group + 1], others[group + 2]);
      double touching = radius(ball) + points.radius(group);
      if (chordSquared <= touching * touching && !heldGroups.get(group / STRIDE)) {
        split(ball, group);
      }
    }

    private void split(int ball, int group) {
      if (!isLeaf(ball) && BIAS * spread(ball) >= points.radius(group)) {
        meet(ball + STRIDE, group);
        meet(link(ball), group);
      } else if (points.isLeaf(group)) {
        heldRows.set(~points.link(group));
        heldGroups.set(group / STRIDE);
      } else {
        meet(ball, group + STRIDE);
        meet(ball, points.link(group));
        if (heldGroups.get(group / STRIDE + 1) && heldGroups.get(points.link(group) / STRIDE)) {
          heldGroups.set(group / STRIDE);
        }
      }
    }
  }

  /** Halves each box of centres along its longest side. */
  private static final class Builder {
    /** Well above rounding, so that a parent always encloses its leaves. */
    private static final double MARGIN = 1e-14;

    /** A box below this size is halved by count, so that no tree is over 120 deep. */
    private static final double SPECK = 1e-9;

    final double[][] columns;
    final double[] nodes;
    private final int[] rows;

    Builder(int size) {
      columns = new double[RADIUS + 1][size];
      nodes = new double[STRIDE * Math.max(0, 2 * size - 1)];
      rows = new int[size];
      Arrays.setAll(rows, row -> row);
    }

    void add(int node, int from, int to) {
      if (to - from == 1) {
        for (int column = 0; column <= RADIUS; column++) {
          nodes[node + column] = columns[column][rows[from]];
        }
        nodes[node + LINK] = ~rows[from];
        return;
      }
      int longest = 0;
      double length = 0;
      double diagonalSquared = 0;
      for (int axis = 0; axis < RADIUS; axis++) {
        double low = -highest(columns[axis], -1, from, to);
        double side = highest(columns[axis], 1, from, to) - low;
        nodes[node + axis] = low + side / 2;
        diagonalSquared += side * side;
        longest = side > length ? axis : longest;
        length = Math.max(length, side);
      }
      nodes[node + RADIUS] =
          Math.sqrt(diagonalSquared) / 2 + highest(columns[RADIUS], 1, from, to) + MARGIN;
      int middle =
          length < SPECK
              ? (from + to) >>> 1
              : partition(columns[longest], nodes[node + longest], from, to);
      int right = node + STRIDE * 2 * (middle - from);
      nodes[node + LINK] = right;
      add(node + STRIDE, from, middle);
      add(right, middle, to);
    }

    private double highest(double[] column, int sign, int from, int to) {
      double highest = Double.NEGATIVE_INFINITY;
      for (int i = from; i < to; i++) {
        double value = sign * column[rows[i]];
        highest = value > highest ? value : highest;
      }
      return highest;
    }

    private int partition(double[] column, double pivot, int from, int to) {
      int middle = from;
      for (int i = from; i < to; i++) {
        boolean below = column[rows[i]] < pivot;
        IntArrays.swap(rows, i, middle);
        middle += below ? 1 : 0;
      }
      return middle;
    }
  }
}
