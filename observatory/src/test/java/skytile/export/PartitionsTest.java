package skytile.export;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.ObjectColumn;
import skytile.sky.Cone;
import skytile.sky.Healpix;
import skytile.sky.RadixSort;
import skytile.sky.Vector;
import skytile.world.Bisection;

/** How spilled rows are divided into pixels, and which of them lie in each one's margin. */
class PartitionsTest {
  private final Layout layout = new Layout("row");
  private final Layout.Field key = layout.add("key", ObjectColumn.Type.LONG, false, false);
  private final Layout.Field number = layout.add("number", ObjectColumn.Type.LONG, false, false);

  @TempDir Path folder;

  @Test
  void pixelsTileTheSkyAndGiveEachRowOnceInOrderEvenFromAPileUp() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long end = Healpix.cellCount(Healpix.MAX_ORDER);
    long[] keys =
        LongStream.generate(
                () -> end - 1 - (random.nextLong(end) >> Math.min(63, random.nextInt(80))))
            .limit(5000)
            .toArray();
    try (Spill spill = new Spill(folder)) {
      List<Spill.Run> runs =
          IntStream.range(0, 50)
              .mapToObj(run -> rows(keys, 100 * run, 100))
              .map(rows -> spill.write(rows, rows.byKey()))
              .toList();

      IntArrayList numbers = new IntArrayList();
      Rows buffer = new Rows(layout, 150);
      long next = 0;
      for (Pixel pixel : Pixel.sky(runs).divide(200, 0, 12)) {
        assertThat(pixel.firstKey()).isEqualTo(next);
        assertThat(pixel.rows() <= 200 || pixel.order() == 12).isTrue();
        next = Healpix.firstId(pixel.order(), pixel.cell() + 1);
        pixel.readSorted(
            buffer,
            order -> {
              for (int row : order) {
                assertThat(Healpix.parent(buffer.key(row), pixel.order())).isEqualTo(pixel.cell());
                numbers.add((int) buffer.word(number.value())[row]);
              }
            });
      }
      assertThat(next).isEqualTo(end);
      assertThat(numbers.toIntArray()).isEqualTo(RadixSort.order(keys));
    }
  }

  @Test
  void aRowIsInTheMarginOfEveryPixelWithinItsWidthAtEachCornerOfTheFaces() throws IOException {
    SplittableRandom random = new SplittableRandom(2);
    List<Vector> places = new ArrayList<>();
    for (double dec : new double[] {-90, -70, -41.8103, 0, 41.8103, 70, 90}) {
      for (int ra = 0; ra < 360; ra += 45) {
        Vector middle = Vector.of(ra, dec);
        double spread = Vector.radians(70);
        for (int row = 0; row < 150; row++) {
          Vector off =
              new Vector(
                  middle.x() + random.nextDouble(-spread, spread),
                  middle.y() + random.nextDouble(-spread, spread),
                  middle.z() + random.nextDouble(-spread, spread));
          double length = Math.sqrt(off.x() * off.x() + off.y() * off.y() + off.z() * off.z());
          places.add(new Vector(off.x() / length, off.y() / length, off.z() / length));
        }
      }
    }
    long[] keys =
        places.stream()
            .map(Vector::position)
            .mapToLong(it -> Healpix.index(Healpix.MAX_ORDER, it.raDeg(), it.decDeg()))
            .toArray();
    Rows all = rows(keys, 0, keys.length);
    List<Pixel> tiling;
    try (Spill spill = new Spill(folder)) {
      tiling = Pixel.sky(List.of(spill.write(all, all.byKey()))).divide(30, 0, 12);
    }

    Margins margins = new Margins(tiling, 15);
    int[] pixelOf = new int[keys.length];
    Arrays.setAll(
        pixelOf,
        row -> Bisection.first(tiling.size(), at -> tiling.get(at).firstKey() > keys[row]) - 1);
    int needed = 0;
    int taken = 0;
    for (int row = 0; row < keys.length; row++) {
      Cone reach = new Cone(places.get(row), 15);
      Set<Integer> others = new HashSet<>();
      IntStream.range(0, keys.length)
          .filter(other -> reach.contains(places.get(other)))
          .forEach(other -> others.add(pixelOf[other]));
      others.remove(pixelOf[row]);
      Set<Integer> found = margins.near(tiling.get(pixelOf[row]), all, new int[] {row}).keySet();
      assertThat(others).isSubsetOf(found);
      assertThat(found).doesNotContain(pixelOf[row]);
      needed += others.size();
      taken += found.size();
    }
    assertThat(needed).isGreaterThan(2000);
    assertThat(taken).isLessThan(3 * needed);
  }

  private Rows rows(long[] keys, int first, int count) {
    Rows rows = new Rows(layout, count);
    for (int at = first; at < first + count; at++) {
      int row = rows.add(1);
      rows.set(row, key, keys[at]);
      rows.set(row, number, at);
    }
    return rows;
  }
}
