package skytile.filter;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.alert.AlertColumns;
import skytile.alert.Alerts;
import skytile.alert.HeadReader;
import skytile.alert.ObjectRows;
import skytile.alert.ObjectSchema;
import skytile.alert.ObjectWalk;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.Column;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Edition;
import skytile.exposure.Extras;
import skytile.exposure.Ids;
import skytile.exposure.LightCurves;
import skytile.exposure.Matches;
import skytile.exposure.Withdrawals;

/** One detection each of so many objects, with values in declared columns. */
record FirstDetections(int rows, List<Column> declared, Extras extras) {
  AlertColumns alerts() {
    long[] ids = IntStream.range(0, rows).mapToLong(row -> Ids.alertId(1, row)).toArray();
    Recipe recipe = Recipe.of(new Edition(Recipe.NEWEST, declared));
    Alerts light =
        recipe.build(objectIds(), ids, curves(), LastLimits.NONE, Withdrawals.NONE, false);
    return HeadReader.decode(recipe.schema(), light.heads(), rows);
  }

  ObjectRows objects() {
    return new ObjectWalk(ObjectSchema.of(declared), Withdrawals.NONE, _ -> Recipe.NEWEST, 1)
        .rows(objectIds(), curves());
  }

  private long[] objectIds() {
    return LongStream.range(0, rows).toArray();
  }

  private LightCurves curves() {
    byte[] records = new byte[rows * DetectionCodec.MAX_BYTES];
    int[] ends = new int[rows];
    for (int row = 0, end = 0; row < rows; end = ends[row++]) {
      ends[row] =
          DetectionCodec.write(Ids.alertId(1, row), 6e4, 2, 10, 20, 0, 0, row, records, end);
    }
    int[] rowEnds = IntStream.rangeClosed(1, rows).toArray();
    return new LightCurves(
        objectIds(), records, ends, rowEnds, Matches.ofRecipe1(rows), extras.ifAny());
  }
}
