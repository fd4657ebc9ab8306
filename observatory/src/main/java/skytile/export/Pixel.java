package skytile.export;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import skytile.sky.Healpix;

/** A HEALPix cell, and the spilled rows that belong to it. */
record Pixel(int order, long cell, List<Spill.Run> runs) {
  /** The twelve faces are among the cells of a square that is two orders coarser. */
  private static final int WHOLE_SKY = -2;

  static Pixel sky(List<Spill.Run> runs) {
    return new Pixel(WHOLE_SKY, 0, runs);
  }

  long firstKey() {
    return Healpix.firstId(order, cell);
  }

  long rows() {
    return runs.stream().mapToLong(Spill.Run::rows).sum();
  }

  /**
   * Cells that tile this one, by rising key: the coarsest that have at most so many rows, between
   * two orders. Some may be empty.
   */
  List<Pixel> divide(long mostRows, int leastOrder, int mostOrder) {
    if (order >= leastOrder && (order == mostOrder || rows() <= mostRows)) {
      return List.of(this);
    }
    return children().parallelStream()
        .filter(child -> child.firstKey() < Healpix.cellCount(Healpix.MAX_ORDER))
        .flatMap(child -> child.divide(mostRows, leastOrder, mostOrder).stream())
        .toList();
  }

  private List<Pixel> children() {
    List<Pixel> children =
        IntStream.range(0, 4)
            .mapToObj(at -> new Pixel(order + 1, 4 * cell + at, new ArrayList<>()))
            .toList();
    for (Spill.Run run : runs) {
      Spill.Run rest = run;
      for (int at = 0; at < 4; at++) {
        int count = at == 3 ? rest.rows() : rest.before(children.get(at + 1).firstKey());
        if (count > 0) {
          children.get(at).runs.add(rest.part(0, count));
        }
        rest = rest.part(count, rest.rows());
      }
    }
    return children;
  }

  /** Reads its rows by rising key, in parts, into an empty buffer that any one run fits. */
  void readSorted(Rows rows, Consumer<int[]> inThisOrder) {
    for (Pixel part : divide(rows.room(), order, Healpix.MAX_ORDER)) {
      // A part that is still too large has just one key, so it can be cut anywhere.
      for (int next = 0; next < part.runs.size(); rows.clear()) {
        do {
          part.runs.get(next++).addTo(rows);
        } while (next < part.runs.size() && part.runs.get(next).rows() <= rows.room());
        inThisOrder.accept(rows.byKey());
      }
    }
  }
}
