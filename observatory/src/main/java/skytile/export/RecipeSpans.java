package skytile.export;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import skytile.exposure.ExposureRecord;

/** The recipe of each of a survey's exposures. Recipes never fall, so bisection finds each rise. */
final class RecipeSpans {
  private final NavigableMap<Long, Integer> byFirstExposure = new TreeMap<>();

  /** The function gives the first exposure past an id that is below the last. */
  RecipeSpans(long last, LongFunction<ExposureRecord> firstAfter) {
    for (long after = 0; after < last; ) {
      ExposureRecord first = firstAfter.apply(after);
      byFirstExposure.put(first.id(), first.recipe());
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
    return requireNonNull(byFirstExposure.floorEntry(exposureId)).getValue();
  }
}
