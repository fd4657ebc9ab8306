package skytile.catalog;

import java.nio.ByteBuffer;
import java.util.List;
import skytile.exposure.Column;
import skytile.sky.Vector;

/**
 * The rows of one tile, ready to be searched. Stored, they lie in the order of their cells. Each is
 * its number in the table as an int, and eight bytes for each column, all big-endian. A null is NaN
 * or the least long.
 */
final class CatalogPage {
  /** It costs less to test so many rows than to divide them. */
  private static final int GROUP_ROWS = 8;

  /** For each row: x, y, z, and the squared chord of its radius, which is -1 if it has none. */
  static final int STRIDE = 4;

  private final int number;
  private final ByteBuffer bytes;
  private final int rowBytes;
  private final double[] balls;
  private final BoxTree groups;

  CatalogPage(int number, byte[] stored, List<Column> columns) {
    this.number = number;
    bytes = ByteBuffer.wrap(stored);
    rowBytes = rowBytes(columns.size());
    int size = stored.length / rowBytes;
    boolean hasRadius = CatalogLabel.hasRadius(columns);
    balls = new double[STRIDE * size];
    groups = new BoxTree(Math.ceilDiv(size, GROUP_ROWS));
    for (int slot = 0; slot < size; slot++) {
      Vector centre = Vector.of(real(slot, CatalogLabel.RA), real(slot, CatalogLabel.DEC));
      double radius = hasRadius ? real(slot, CatalogLabel.RADIUS) : Double.NaN;
      double reachSquared = Double.isNaN(radius) ? -1 : Vector.chordSquaredOf(radius);
      balls[STRIDE * slot] = centre.x();
      balls[STRIDE * slot + 1] = centre.y();
      balls[STRIDE * slot + 2] = centre.z();
      balls[STRIDE * slot + 3] = reachSquared;
      groups.add(slot / GROUP_ROWS, centre.x(), centre.y(), centre.z(), reachSquared);
    }
    groups.finish();
  }

  static int rowBytes(int columns) {
    return Integer.BYTES + Long.BYTES * columns;
  }

  /** A row's <em>place</em> is its page's number, and below that its slot in the page. */
  static int pageOf(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  int number() {
    return number;
  }

  float[] box() {
    return groups.root();
  }

  long memoryBytes() {
    return bytes.capacity() + (long) Double.BYTES * balls.length + groups.memoryBytes() + 256;
  }

  int row(int slot) {
    return bytes.getInt(slot * rowBytes);
  }

  long bits(int slot, int column) {
    return bytes.getLong(slot * rowBytes + rowBytes(column));
  }

  private double real(int slot, int column) {
    return Double.longBitsToDouble(bits(slot, column));
  }

  void search(Sought sought) {
    groups.search(sought, group -> search(group, sought));
  }

  private void search(int group, Sought sought) {
    int end = Math.min(balls.length / STRIDE, (group + 1) * GROUP_ROWS);
    for (int slot = group * GROUP_ROWS; slot < end; slot++) {
      double apart = sought.apart(balls, STRIDE * slot);
      if (apart < Double.POSITIVE_INFINITY) {
        sought.take(balls, STRIDE * slot, apart, row(slot), (long) number << Integer.SIZE | slot);
      }
    }
  }
}
