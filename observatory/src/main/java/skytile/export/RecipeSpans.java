package skytile.export;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongFunction;
import skytile.exposure.ExposureRecord;

/** The recipe of each of a survey's exposures. Recipes never fall, so bisection finds each rise. */
final class RecipeSpans {
  private final LongArrayList firstExposures = new LongArrayList();
  private final IntArrayList recipes = new IntArrayList();

  /** The function gives the first exposure past an id that is below the last. */
  RecipeSpans(long last, LongFunction<ExposureRecord> firstAfter) {
    for (long after = 0; after < last; ) {
      ExposureRecord first = firstAfter.apply(after);
      firstExposures.add(first.id());
      recipes.add(first.recipe());
      after = firstAfter.apply(last - 1).recipe() == first.recipe() ? last : first.id();
      for (long high = last - 1; after < high; ) {
        long middle = (after + high) / 2;
        if (firstAfter.apply(middle).recipe() == first.recipe()) {
          after = middle + 1;
        } else {
          high = middle;
        }
      }
    }
  }

  int of(long exposureId) {
    int span = recipes.size() - 1;
    while (firstExposures.getLong(span) > exposureId) {
      span--;
    }
    return recipes.getInt(span);
  }
}
