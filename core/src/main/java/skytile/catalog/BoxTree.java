package skytile.catalog;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Boxes in space around groups of rows, under a binary tree of boxes. The groups come in the order
 * of their tiles, so neighbours share a parent. In space, RA 0 and the poles are no special cases.
 *
 * <p>A box is its least x, y and z, its greatest, and the largest squared chord of its rows' own
 * radii, all rounded outwards. Node 1 is the root, and the children of n are 2n and 2n + 1.
 */
final class BoxTree {
  static final int BOX_FLOATS = 7;

  private static final int HIGH = 3;
  private static final int REACH = 6;

  /** It is further from any direction than the longest chord. */
  private static final float[] EMPTY = {4, 4, 4, -4, -4, -4, -1};

  private final int firstLeaf;
  private final float[] boxes;

  BoxTree(int groups) {
    firstLeaf = Integer.highestOneBit(2 * Math.max(2, groups) - 1);
    boxes = new float[2 * firstLeaf * BOX_FLOATS];
    for (int at = 0; at < boxes.length; at += BOX_FLOATS) {
      System.arraycopy(EMPTY, 0, boxes, at, BOX_FLOATS);
    }
  }

  /** Widens a group's box to hold a row. */
  void add(int group, double x, double y, double z, double reachSquared) {
    float[] box = {(float) x, (float) y, (float) z, (float) x, (float) y, (float) z, 0};
    box[REACH] = (float) reachSquared;
    for (int side = 0; side < BOX_FLOATS; side++) {
      box[side] = side < HIGH ? Math.nextDown(box[side]) : Math.nextUp(box[side]);
    }
    add(group, box);
  }

  void add(int group, float[] box) {
    widen(firstLeaf + group, box, 0);
  }

  /** Makes the parents, once all groups have their boxes. */
  void finish() {
    for (int node = 2 * firstLeaf - 1; node > 1; node--) {
      widen(node / 2, boxes, node * BOX_FLOATS);
    }
  }

  private void widen(int node, float[] other, int from) {
    for (int side = 0, at = node * BOX_FLOATS; side < BOX_FLOATS; side++, at++) {
      float value = other[from + side];
      boxes[at] = (side < HIGH ? value < boxes[at] : value > boxes[at]) ? value : boxes[at];
    }
  }

  float[] root() {
    return Arrays.copyOfRange(boxes, BOX_FLOATS, 2 * BOX_FLOATS);
  }

  long memoryBytes() {
    return (long) Float.BYTES * boxes.length;
  }

  /** Visits each group that may hold a row that counts, the nearest first. */
  void search(Sought sought, IntConsumer groups) {
    search(1, sought, groups);
  }

  private void search(int node, Sought sought, IntConsumer groups) {
    if (node >= firstLeaf) {
      groups.accept(node - firstLeaf);
      return;
    }
    double left = gapSquared(2 * node, sought);
    double right = gapSquared(2 * node + 1, sought);
    boolean isLeftNearer = left <= right;
    int nearer = isLeftNearer ? 2 * node : 2 * node + 1;
    if ((isLeftNearer ? left : right) <= sought.chordSquared) {
      search(nearer, sought, groups);
      if ((isLeftNearer ? right : left) <= sought.chordSquared) {
        search(nearer ^ 1, sought, groups);
      }
    }
  }

  /** It is rounded just as a row's squared chord is, and so is never above that of one inside. */
  private double gapSquared(int node, Sought sought) {
    int at = node * BOX_FLOATS;
    double dx = outside(sought.x, at);
    double dy = outside(sought.y, at + 1);
    double dz = outside(sought.z, at + 2);
    double gap = dx * dx + dy * dy + dz * dz;
    return sought.usesOwnRadii && !sought.isReached(gap, boxes[at + REACH])
        ? Double.POSITIVE_INFINITY
        : gap;
  }

  /** A number plus its size is 0 or twice that number, and takes no branch. */
  private double outside(double value, int at) {
    double below = boxes[at] - value;
    double above = value - boxes[at + HIGH];
    return ((below + Math.abs(below)) + (above + Math.abs(above))) / 2;
  }
}
