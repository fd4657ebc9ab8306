package skytile.exposure;

import java.util.List;
import java.util.stream.Stream;

/**
 * What an exposure is read and alerted under.
 *
 * @param columns the survey's own, by number
 */
public record Edition(int recipe, List<Column> columns) {
  /** The edition once these riders, which are all since the survey began, have taken effect. */
  public static Edition of(int recipe, Stream<Rider> riders) {
    return new Edition(
        recipe,
        riders
            .flatMap(
                it ->
                    it instanceof Rider.NewColumn(Column added) ? Stream.of(added) : Stream.empty())
            .toList());
  }
}
