package skytile.coverage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import skytile.sky.Vector;
import skytile.world.BoundedCache;

/**
 * What long searches found: for an object, a range of visits that are no limits of it. They are
 * stored now and then, so that after a start a search tests only the latest visits. Any thread may
 * use it.
 */
final class NoLimitRanges {
  /** A range of a list's visits that are no limits of an object, and the id of the last. */
  record NoLimits(int from, int to, long lastId) {}

  private record Search(Vector anchor, long list) {}

  private static final int SEARCH_BYTES = 200;

  /** As stored: the anchor's three coordinates, the list, and the range's three numbers. */
  private static final int LONGS = 7;

  /** A range that grows is stored again each time that it passes a multiple of this. */
  private static final int STORED_EVERY_VISITS = 64;

  private final BoundedCache<Search, NoLimits> searches;
  private final GapStore store;
  private final Map<Square, Boolean> restored = new ConcurrentHashMap<>();
  private final Set<Square> changed = new LinkedHashSet<>();

  NoLimitRanges(GapStore store, long bytes) {
    this.store = store;
    searches = new BoundedCache<>(bytes);
  }

  /**
   * What a search for this object found, unless a visit has since come between those. It may block.
   */
  @Nullable NoLimits find(Square square, Visits visits, Vector anchor) {
    var _ = restored.computeIfAbsent(square, this::restore);
    NoLimits kept = searches.get(new Search(anchor, visits.name));
    return kept != null && kept.to() <= visits.size && visits.ids[kept.to() - 1] == kept.lastId()
        ? kept
        : null;
  }

  void keep(Square square, Visits visits, Vector anchor, int from, int to) {
    Search search = new Search(anchor, visits.name);
    NoLimits before = searches.get(search);
    searches.put(search, new NoLimits(from, to, visits.ids[to - 1]), SEARCH_BYTES);
    if (before == null || before.to / STORED_EVERY_VISITS != to / STORED_EVERY_VISITS) {
      synchronized (this) {
        changed.add(square);
      }
    }
  }

  synchronized boolean haveChanged() {
    return !changed.isEmpty();
  }

  /**
   * Stores those of the squares that have changed. It blocks.
   *
   * @param through gives the last exposure that any search can have seen so far
   */
  void store(LongSupplier through) {
    Map<Square, LongList> packed = new LinkedHashMap<>();
    synchronized (this) {
      changed.forEach(square -> packed.put(square, new LongArrayList()));
      changed.clear();
    }
    for (Map.Entry<Search, NoLimits> each : searches.entries()) {
      Vector anchor = each.getKey().anchor;
      NoLimits range = each.getValue();
      LongList own = packed.get(Square.of(anchor));
      if (own != null) {
        DoubleStream.of(anchor.x(), anchor.y(), anchor.z())
            .mapToLong(Double::doubleToRawLongBits)
            .forEachOrdered(own::add);
        own.addAll(LongList.of(each.getKey().list, range.from, range.to, range.lastId));
      }
    }
    long throughId = through.getAsLong();
    packed.forEach((square, own) -> store.writeRanges(square.name(), throughId, own.toLongArray()));
  }

  private boolean restore(Square square) {
    long[] packed = store.readRanges(square.name());
    for (int at = 0; at < packed.length; at += LONGS) {
      double[] xyz =
          Arrays.stream(packed, at, at + 3).mapToDouble(Double::longBitsToDouble).toArray();
      searches.put(
          new Search(new Vector(xyz[0], xyz[1], xyz[2]), packed[at + 3]),
          new NoLimits((int) packed[at + 4], (int) packed[at + 5], packed[at + 6]),
          SEARCH_BYTES);
    }
    return true;
  }
}
