package skytile.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import skytile.exposure.Column;
import skytile.exposure.Exposure;
import skytile.exposure.ExtrasBuffer;
import skytile.survey.Seeds;

/**
 * A benchmark's declared columns. Two of every three are floats of pure noise, which pack worst.
 * The third is an id that a tenth of the rows have.
 */
record BenchColumns(List<Column> all) {
  static final BenchColumns NONE = of(0, 0);

  private static final double SHARE_WITH_AN_ID = 0.1;

  /** So many, of which the first few are in histories too. */
  static BenchColumns of(int count, int inHistories) {
    return new BenchColumns(
        IntStream.range(0, count)
            .mapToObj(
                it ->
                    new Column(
                        "own" + it,
                        it % 3 == 2 ? Column.Type.LONG : Column.Type.FLOAT,
                        it < inHistories))
            .toList());
  }

  Exposure fill(Exposure exposure, long seed) {
    SplittableRandom random = new SplittableRandom(Seeds.of(seed, exposure.id()));
    ExtrasBuffer extras = new ExtrasBuffer();
    for (int row = 0; row < exposure.size(); row++) {
      for (int number = 0; number < all.size(); number++) {
        Column column = all.get(number);
        if (column.type() == Column.Type.FLOAT) {
          extras.put(row, number, column, Float.floatToIntBits(random.nextFloat()));
        } else if (random.nextDouble() < SHARE_WITH_AN_ID) {
          extras.put(row, number, column, random.nextLong(Long.MAX_VALUE));
        }
      }
    }
    return exposure.with(extras.build());
  }
}
