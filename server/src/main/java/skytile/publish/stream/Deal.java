package skytile.publish.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;
import skytile.publish.range.StreamPoint;
import skytile.publish.sheet.Outline;
import skytile.publish.sheet.Sheet;
import skytile.publish.sheet.Span;
import skytile.publish.stream.Convoy.Seat;

/** Gives each member of a convoy its pick of one sheet. */
final class Deal {
  /** A costly filter runs on so many rows before it gives its thread to others. */
  private static final int COSTLY_ROWS = 2048;

  private final Convoys convoys;
  private final Party party;
  private final Span span;
  private final Outline outline;
  private final int index;
  private final @Nullable Sheet sheet;
  private final int from;
  private final int to;
  private final Pick nothing;

  /** Late filters may wait until the sheet is gone, and to walk their few rows again is dear. */
  private final boolean isLate;

  private long pickedRows;

  /**
   * Prepares to deal a sheet's alerts from a position on, or the first of them.
   *
   * @param sheet null if nobody wants any
   */
  Deal(
      Convoys convoys,
      Party party,
      Span span,
      Outline outline,
      int index,
      @Nullable Sheet sheet,
      StreamPoint start,
      boolean isLate) {
    this.isLate = isLate;
    this.convoys = convoys;
    this.party = party;
    this.span = span;
    this.outline = outline;
    this.index = index;
    this.sheet = sheet;

    AlertKeys keys = sheet == null ? AlertKeys.NONE : sheet.keys();
    from = start.rowIn(keys);
    to = party.isCostly() ? Math.min(keys.size(), from + COSTLY_ROWS) : keys.size();
    nothing =
        Pick.nothing(span, to < keys.size() ? StreamPoint.at(keys, to) : outline.endOf(index));
  }

  /** Deals, and gives the position that the convoy has then reached. */
  StreamPoint to(List<Seat> seats) {
    List<Seat> drowsy = new ArrayList<>();
    List<Runnable> departures = new ArrayList<>();
    boolean isMixed = party.hasSeveralFilters();
    for (List<Seat> equals : byFilter(seats)) {
      // A queue keeps only what it is allowed, so no more than one pick is ever held beyond that.
      Pick pick = null;
      for (Seat seat : equals) {
        PickQueue member = seat.queue;
        if (member == null) {
          continue;
        }
        FilterIndex.Entry indexed = member.indexed();
        if (isMixed && sheet != null && indexed != null && sheet.isBroad(indexed)) {
          departures.add(() -> member.leaveAsBroad(seat));
          continue;
        }
        if (pick == null) {
          pick = sheet == null ? nothing : pickOf(rowsOf(member, sheet), sheet);
          pickedRows += pick.size();
        }
        if (member.accept(seat, pick, isLate)) {
          drowsy.add(seat);
        }
      }
    }
    departures.forEach(Runnable::run);
    convoys.wakeSoon(drowsy);
    return nothing.end();
  }

  /** The sum over its different filters, once it has dealt. */
  long pickedRows() {
    return pickedRows;
  }

  private static Collection<List<Seat>> byFilter(List<Seat> seats) {
    Map<FilterIndex.@Nullable Entry, List<Seat>> groups =
        LinkedHashMap.newLinkedHashMap(seats.size());
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      if (member != null) {
        groups.computeIfAbsent(member.indexed(), _ -> new ArrayList<>(1)).add(seat);
      }
    }
    return groups.values();
  }

  private Pick pickOf(int[] passing, Sheet of) {
    AlertKeys keys = of.keys();
    boolean isInScope = party.part().equals(span.scope().part());
    int[] rows =
        passing.length == 0 || (isInScope && passing[0] >= from)
            ? passing
            : Arrays.stream(passing)
                .filter(row -> row >= from && party.part().holds(keys.objectIds()[row]))
                .toArray();
    if (rows.length == 0) {
      return nothing;
    }
    AlertKeys some = rows.length == keys.size() ? keys : keys.select(rows);
    boolean areLong = some.hasLongHistories();
    boolean keepsHeads = areLong || (isLate && party.isFiltered());
    Heads kept = keepsHeads && of.hasHeads() ? of.heads().select(rows) : null;
    boolean isDense = isInScope && !party.isFiltered();
    return new Pick(
        span,
        outline.key(index),
        kept == null ? some : kept.keys(),
        rows,
        isDense,
        areLong,
        kept,
        nothing.end());
  }

  private int[] rowsOf(PickQueue member, Sheet of) {
    FilterIndex.Entry indexed = member.indexed();
    Filter filter = member.filter();
    if (filter != null && indexed != null) {
      return of.passing(filter, indexed, convoys.filters());
    }
    return filter == null ? IntStream.range(from, to).toArray() : of.passing(filter, from, to);
  }
}
