package skytile.verify;

import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * An exposure's declared columns.
 *
 * @param values by row, as {@link DetectionDigest#ofColumns} gives them
 * @param inHistory the same for just the columns that histories have
 */
public record SentColumns(Set<String> names, long[] values, long[] inHistory) {
  /**
   * Digests some rows' values.
   *
   * @param kept the names that histories have
   * @param rows gives a row's values by name, as Avro's reader would
   */
  public static SentColumns of(
      Set<String> names, Set<String> kept, long[] ids, IntFunction<Map<String, Object>> rows) {
    var sent = new SentColumns(names, new long[ids.length], new long[ids.length]);
    for (int row = 0; row < ids.length; row++) {
      Map<String, Object> values = rows.apply(row);
      sent.values[row] = DetectionDigest.ofColumns(ids[row], names, values::get);
      sent.inHistory[row] = DetectionDigest.ofColumns(ids[row], kept, values::get);
    }
    return sent;
  }
}
