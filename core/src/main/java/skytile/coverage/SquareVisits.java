package skytile.coverage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import skytile.sky.Vector;

/**
 * A square's visits, in a list for each field that was often visited and one for all others. A star
 * that each visit to one field detects lies in no gap of those visits. So they are kept apart from
 * the visits to the field beside it, whose gaps do hold the star. For one thread at a time.
 */
final class SquareVisits {
  /** A field with so many visits has a list of its own. */
  private static final int OWN_LIST_VISITS = 256;

  /** A visit is to the first field whose first visit was centred within this chord of its own. */
  private static final double DITHER = Math.toRadians(0.6);

  private static final class Field {
    final long firstId;
    final Vector centre;
    int visits;

    Field(long firstId, Vector centre) {
      this.firstId = firstId;
      this.centre = centre;
    }
  }

  private final Square square;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Long, Visits> byName = new TreeMap<>();
  private int ownLists;

  /** It has all visits up to this id. */
  private long through;

  SquareVisits(Square square) {
    this.square = square;
  }

  /**
   * Adds the exposures that have come since, up to an id.
   *
   * @param share may give a long list that has taken new memory the same in that of another
   */
  void addUpTo(long lastId, CoveredExposures exposures, UnaryOperator<Visits> share) {
    if (through < lastId) {
      long[] later = exposures.near(square, through, lastId);
      int before = ownLists;
      // By rising id, so that the fields are the same however often they are worked out.
      IntStream.iterate(0, at -> at < later.length, at -> at + CoveredExposures.LONGS)
          .boxed()
          .sorted(Comparator.comparingLong(at -> CoveredExposures.id(later, at)))
          .forEachOrdered(at -> ownLists += ++fieldOf(later, at).visits == OWN_LIST_VISITS ? 1 : 0);
      if (ownLists > before) {
        byName.clear();
      }
      add(ownLists > before ? exposures.near(square, 0, lastId) : later, share);
      through = lastId;
    }
  }

  List<Visits> lists() {
    return List.copyOf(byName.values());
  }

  private Field fieldOf(long[] packed, int at) {
    Vector centre = CoveredExposures.centre(CoveredExposures.ball(packed, at));
    for (Field field : fields) {
      if (field.centre.chordSquared(centre) <= DITHER * DITHER) {
        return field;
      }
    }
    fields.add(new Field(CoveredExposures.id(packed, at), centre));
    return fields.getLast();
  }

  private void add(long[] packed, UnaryOperator<Visits> share) {
    Map<Long, LongArrayList> groups = new HashMap<>();
    for (int at = 0; at < packed.length; at += CoveredExposures.LONGS) {
      Field field = fieldOf(packed, at);
      // The list of the others loses visits to each new list, and so takes a new name.
      long name = field.visits >= OWN_LIST_VISITS ? field.firstId : -ownLists;
      LongArrayList group = groups.computeIfAbsent(name, _ -> new LongArrayList());
      group.addElements(group.size(), packed, at, CoveredExposures.LONGS);
    }
    groups.forEach(
        (name, group) -> {
          Visits before = byName.computeIfAbsent(name, Visits::new);
          Visits all = before.with(group.toLongArray());
          boolean hasMoved = all.size >= OWN_LIST_VISITS && !all.columns.equals(before.columns);
          byName.put(name, hasMoved ? share.apply(all) : all);
        });
  }

  /** Without its lists' columns. */
  long ownBytes() {
    return 256 + 80L * fields.size() + 128L * byName.size();
  }
}
