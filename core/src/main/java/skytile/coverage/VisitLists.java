package skytile.coverage;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import skytile.world.Disposable;

/**
 * The squares' lists of visits, within a budget. A field touches about nine squares, whose lists
 * are mostly equal, so those share their memory and count once. For one thread at a time.
 */
final class VisitLists {
  /** So many of the last squares count as the field in hand. */
  private static final int SQUARES_OF_A_FIELD = 16;

  private static final class Contents {
    /** The least recently used first. */
    final SequencedMap<Square, SquareVisits> bySquare = new LinkedHashMap<>();

    final IdentityHashMap<Visits.Columns, Integer> uses = new IdentityHashMap<>();
    long bytes;

    /** Counts a square in, or with -1 out. */
    void count(SquareVisits square, int sign) {
      bytes += sign * square.ownBytes();
      for (Visits list : square.lists()) {
        boolean wasUsed = uses.containsKey(list.columns);
        boolean isUsed =
            uses.merge(list.columns, sign, (a, b) -> a + b == 0 ? null : a + b) != null;
        bytes += wasUsed == isUsed ? 0 : sign * list.columns.bytes();
      }
    }

    Visits share(Visits fresh) {
      return bySquare.sequencedValues().reversed().stream()
          .limit(SQUARES_OF_A_FIELD)
          .flatMap(square -> square.lists().stream())
          .flatMap(other -> fresh.within(other.columns).stream())
          .findFirst()
          .orElse(fresh);
    }
  }

  private final Disposable<Contents> contents = new Disposable<>(Contents::new);
  private final long ownBytes;
  private final long maxBytes;

  /** The squares of the field in hand may borrow, or each exposure of a stare would sort them. */
  VisitLists(long ownBytes, long maxBytes) {
    this.ownBytes = ownBytes;
    this.maxBytes = maxBytes;
  }

  /** A square's, with all exposures up to an id. The newest square stays whatever it weighs. */
  List<Visits> of(Square square, long lastId, CoveredExposures exposures) {
    Contents held = contents.get();
    SquareVisits visits = held.bySquare.remove(square);
    if (visits == null) {
      visits = new SquareVisits(square);
    } else {
      held.count(visits, -1);
    }
    visits.addUpTo(lastId, exposures, held::share);
    held.count(visits, 1);
    while (!held.bySquare.isEmpty()
        && held.bytes > (held.bySquare.size() < SQUARES_OF_A_FIELD ? maxBytes : ownBytes)) {
      held.count(held.bySquare.pollFirstEntry().getValue(), -1);
    }
    held.bySquare.put(square, visits);
    return visits.lists();
  }

  long borrowedBytes() {
    return Math.clamp(contents.get().bytes, ownBytes, maxBytes) - ownBytes;
  }

  long bytes() {
    return contents.get().bytes;
  }
}
