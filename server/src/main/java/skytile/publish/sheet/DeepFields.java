package skytile.publish.sheet;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import skytile.owner.AlertKeys;
import skytile.sky.Healpix;
import skytile.sky.Position;

/**
 * Remembers where listings have lately found long histories. The next exposures there will need
 * heads, which tell the lengths too, so their listings need search no index. A wrong guess costs
 * only time. Any thread may use it.
 */
final class DeepFields {
  /** About half a degree. */
  private static final int CELL_ORDER = 7;

  /** A field is measured again after so many exposures of the survey. */
  private static final int EXPOSURES_A_PERIOD = 128;

  /** Fewer may be one busy object among new ones. */
  private static final int LEAST_ROWS = 32;

  private static final int MOST_FIELDS = 1024;

  private record Field(long cell, long period) {
    static Field of(Span span) {
      Position centre = span.last().footprint().cone().centre().position();
      return new Field(
          Healpix.index(CELL_ORDER, centre.raDeg(), centre.decDeg()),
          span.last().id() / EXPOSURES_A_PERIOD);
    }
  }

  private final SequencedSet<Field> fields = new LinkedHashSet<>();

  synchronized boolean has(Span span) {
    return isOfField(span) && fields.contains(Field.of(span));
  }

  synchronized void note(Span span, AlertKeys measured) {
    if (isOfField(span) && measured.size() >= LEAST_ROWS && measured.hasLongHistories()) {
      fields.addLast(Field.of(span));
      if (fields.size() > MOST_FIELDS) {
        fields.removeFirst();
      }
    }
  }

  private static boolean isOfField(Span span) {
    return span.exposures().size() == 1 && span.rows() > 0 && span.screening().isEmpty();
  }
}
