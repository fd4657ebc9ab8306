package skytile.exposure;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.SchemaNormalization;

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

  /** Names its columns in a row of the register, so it never changes. It is 0 without any. */
  public long columnsMark() {
    return markOf(columns);
  }

  public static long markOf(List<Column> columns) {
    String text = Column.format(columns);
    return columns.isEmpty()
        ? 0
        : SchemaNormalization.fingerprint64(text.getBytes(StandardCharsets.US_ASCII));
  }

  /** That of an exposure, if this one's columns begin with its columns. */
  public Optional<Edition> backAt(ExposureRecord exposure) {
    return IntStream.iterate(columns.size(), count -> count >= 0, count -> count - 1)
        .mapToObj(count -> columns.subList(0, count))
        .filter(first -> markOf(first) == exposure.columnsMark())
        .findFirst()
        .map(first -> new Edition(exposure.recipe(), List.copyOf(first)));
  }
}
