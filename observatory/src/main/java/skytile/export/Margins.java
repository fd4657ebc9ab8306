package skytile.export;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import skytile.sky.Healpix;
import skytile.sky.Squares;
import skytile.sky.Vector;
import skytile.world.Bisection;

/**
 * Finds the rows of a partition that lie near others. It may take a few that are somewhat further
 * than the margin, which HATS allows.
 */
final class Margins {
  private final long[] firstKeys;
  private final double radians;

  /** The partitions tile the sky, by rising key, and each is over twice as wide as a margin. */
  Margins(List<Pixel> partitions, double arcsec) {
    firstKeys = partitions.stream().mapToLong(Pixel::firstKey).toArray();
    radians = Vector.radians(arcsec);
  }

  /** For each other partition's index, those of these rows that are near it, in the same order. */
  Int2ObjectMap<IntArrayList> near(Pixel own, Rows rows, int[] order) {
    Int2ObjectMap<IntArrayList> near = new Int2ObjectOpenHashMap<>();
    IntArrayList others = new IntArrayList();
    long lastCell = -1;
    for (int row : order) {
      long cell = Healpix.parent(rows.key(row), Squares.ORDER);
      if (cell != lastCell) {
        lastCell = cell;
        others.clear();
        findOthers(own, cell, others);
      }
      for (int at = 0; at < others.size(); at++) {
        near.computeIfAbsent(others.getInt(at), _ -> new IntArrayList()).add(row);
      }
    }
    return near;
  }

  /** A square is narrower than a partition, so each one that it touches holds a corner of it. */
  private void findOthers(Pixel own, long cell, IntArrayList others) {
    int reach = Squares.reach(radians * Squares.cellsPerRadian(cell, radians));
    Squares.around(
        cell,
        reach,
        (face, x, y) -> {
          for (int corner = 0; corner < 4; corner++) {
            int cornerX = Squares.clip((corner & 1) == 0 ? x - reach : x + reach);
            int cornerY = Squares.clip((corner & 2) == 0 ? y - reach : y + reach);
            long key =
                Healpix.firstId(Squares.ORDER, Healpix.cell(Squares.ORDER, face, cornerX, cornerY));
            if (Healpix.parent(key, own.order()) != own.cell()) {
              int other = Bisection.first(firstKeys.length, at -> firstKeys[at] > key) - 1;
              if (!others.contains(other)) {
                others.add(other);
              }
            }
          }
        });
  }
}
