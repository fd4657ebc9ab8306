package skytile.verify;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * 64-bit digests of detections and of sequences of them. Comparing these in place of the values
 * lets the verifier keep a few words for an object, however long its history.
 */
final class DetectionDigest {
  static final long EMPTY = 0;

  private DetectionDigest() {}

  static long append(long sequence, long item) {
    return HashCommon.murmurHash3(sequence * 0x9e3779b97f4a7c15L + item + 1);
  }

  /** Of a detection's own columns, in any order. One that is null or NaN adds nothing. */
  static long ofColumns(
      long id, Collection<String> names, Function<String, @Nullable Object> values) {
    long sum = EMPTY;
    for (String name : names) {
      long place = append(id, name.hashCode());
      sum +=
          switch (values.apply(name)) {
            case Float it when !it.isNaN() -> append(place + 1, Float.floatToIntBits(it));
            case Double it when !it.isNaN() -> append(place + 2, Double.doubleToLongBits(it));
            case Integer it -> append(place + 3, it);
            case Long it -> append(place + 4, it);
            case Boolean it -> append(place + 5, it ? 1 : 0);
            case null, default -> 0;
          };
    }
    return sum;
  }

  static long ofDetection(
      long id, double mjd, String band, double ra, double dec, float flux, float err, int flags) {
    long digest = append(append(EMPTY, id), Double.doubleToLongBits(mjd));
    digest = append(append(digest, Double.doubleToLongBits(ra)), Double.doubleToLongBits(dec));
    digest = append(append(digest, Float.floatToIntBits(flux)), Float.floatToIntBits(err));
    return append(append(digest, flags), band.hashCode());
  }
}
