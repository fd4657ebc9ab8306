package skytile.filter;

import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import skytile.sky.Vector;

/**
 * Balls in space, under a binary tree of balls that enclose them. A cone on the sky is the ball
 * about its centre whose radius is its chord, and a point is a ball of radius 0, so the sky's edges
 * and poles need no thought. Any order of the leaves is right; sky order is fast.
 *
 * <p>A node is x, y, z and a radius. Leaf i is node 2i, and the parent of two halves lies between
 * them.
 */
record BallTree(double[] nodes) {
  private static final int STRIDE = 4;

  /** Well above rounding, so that a parent never turns away what its leaf would take. */
  private static final double MARGIN = 1e-14;

  static BallTree of(int size, IntFunction<Vector> centre, IntToDoubleFunction radius) {
    BallTree tree = new BallTree(new double[2 * STRIDE * size]);
    for (int leaf = 0; leaf < size; leaf++) {
      Vector at = centre.apply(leaf);
      tree.set(node(leaf, leaf + 1), at.x(), at.y(), at.z(), radius.applyAsDouble(leaf));
    }
    tree.enclose(0, size);
    return tree;
  }

  int size() {
    return nodes.length / (2 * STRIDE);
  }

  Vector centre(int leaf) {
    int at = node(leaf, leaf + 1);
    return new Vector(nodes[at], nodes[at + 1], nodes[at + 2]);
  }

  /** The points that lie in or on any ball of this tree. */
  BitSet holding(BallTree points) {
    BitSet held = new BitSet(points.size());
    if (size() > 0 && points.size() > 0) {
      meet(0, size(), points, 0, points.size(), held);
    }
    return held;
  }

  // Descending both trees at once costs about as much as the smaller has leaves near the other.
  private void meet(int from, int to, BallTree points, int first, int end, BitSet held) {
    int ball = node(from, to);
    int group = node(first, end);
    double chordSquared = chordSquared(nodes, ball, points.nodes, group);
    double touching = radius(ball) + points.radius(group);
    if (chordSquared > touching * touching || held.nextClearBit(first) >= end) {
      return;
    }
    double inside = radius(ball) - points.radius(group);
    if (to - from == 1 && inside >= 0 && chordSquared <= inside * inside) {
      held.set(first, end);
    } else if (spread(from, to) > points.radius(group)) {
      meet(from, middle(from, to), points, first, end, held);
      meet(middle(from, to), to, points, first, end, held);
    } else {
      meet(from, to, points, first, middle(first, end), held);
      meet(from, to, points, middle(first, end), end, held);
    }
  }

  /** What splitting a node can gain. It is little for many wide cones that nearly coincide. */
  private double spread(int from, int to) {
    if (to - from == 1) {
      return 0;
    }
    int middle = middle(from, to);
    return radius(node(from, to)) - Math.min(radius(node(from, middle)), radius(node(middle, to)));
  }

  private void enclose(int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = middle(from, to);
    enclose(from, middle);
    enclose(middle, to);
    int a = node(from, middle);
    int b = node(middle, to);
    double distance = Math.sqrt(chordSquared(nodes, a, nodes, b));
    double radius =
        Math.max(Math.max(radius(a), radius(b)), (distance + radius(a) + radius(b)) / 2);
    double share = distance == 0 ? 0 : Math.min(1, (radius - radius(a)) / distance);
    set(
        node(from, to),
        nodes[a] + share * (nodes[b] - nodes[a]),
        nodes[a + 1] + share * (nodes[b + 1] - nodes[a + 1]),
        nodes[a + 2] + share * (nodes[b + 2] - nodes[a + 2]),
        radius + MARGIN);
  }

  private void set(int node, double x, double y, double z, double radius) {
    nodes[node] = x;
    nodes[node + 1] = y;
    nodes[node + 2] = z;
    nodes[node + 3] = radius;
  }

  private double radius(int node) {
    return nodes[node + 3];
  }

  private static double chordSquared(double[] these, int a, double[] those, int b) {
    return new Vector(these[a], these[a + 1], these[a + 2])
        .chordSquared(those[b], those[b + 1], those[b + 2]);
  }

  /** Where the node over these leaves starts. */
  private static int node(int from, int to) {
    return STRIDE * (to - from == 1 ? 2 * from : 2 * middle(from, to) - 1);
  }

  private static int middle(int from, int to) {
    return (from + to) >>> 1;
  }
}
