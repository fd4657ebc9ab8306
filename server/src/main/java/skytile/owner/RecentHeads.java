package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.exposure.Ids;
import skytile.world.Disposable;
import skytile.world.Invariants;

/**
 * The light alerts that an owner has lately worked out. Every stream server asks for them, and a
 * state that has moved on cannot give them again. Any thread may use it.
 */
final class RecentHeads {
  private record Key(StoreTag tag, Recipe recipe, long exposureId) {}

  /** Light alerts, end to end. */
  private static final class Bytes {
    /** What a head may have more than another: a last limit, and longer counts. */
    private static final int SPARE_BYTES = 16;

    private final int expectedRows;
    byte[] array = {};
    int length;

    /** The first alert tells how long they are, which declared columns make hard to foresee. */
    Bytes(int expectedRows) {
      this.expectedRows = expectedRows;
    }

    void append(byte[] alert, int from, int to) {
      int expected = length == 0 ? expectedRows * ((to - from) * 9 / 8 + SPARE_BYTES) : 0;
      array = ByteArrays.grow(array, Math.max(expected, length + to - from));
      System.arraycopy(alert, from, array, length, to - from);
      length += to - from;
    }
  }

  /** Some alerts of one shard and exposure. */
  private static final class Page {
    private static final int EMPTY_BYTES = 320;
    private static final int ROW_BYTES = 24;

    /** By a detection's key, where its alert starts and ends, in the high and the low half. */
    private final Int2LongOpenHashMap places;

    private final Bytes bytes;

    /** What the cache has counted for it, under the cache's lock. */
    long countedBytes;

    Page(int rows) {
      places = new Int2LongOpenHashMap(rows);
      bytes = new Bytes(rows);
    }

    synchronized boolean has(int key) {
      return places.containsKey(key);
    }

    synchronized void add(int key, byte[] alert, int from, int to) {
      long start = bytes.length;
      if (places.putIfAbsent(key, start << Integer.SIZE | (start + to - from)) == 0) {
        bytes.append(alert, from, to);
      }
    }

    synchronized void copy(int key, Bytes out) {
      long place = places.get(key);
      Invariants.check(place != 0, "a head is worked out before it is taken");
      out.append(bytes.array, (int) (place >> Integer.SIZE), (int) place);
    }

    synchronized long heapBytes() {
      return EMPTY_BYTES + bytes.array.length + (long) ROW_BYTES * places.size();
    }
  }

  private static final class Contents {
    /** Oldest first. */
    final LinkedHashMap<Key, Page> pages = new LinkedHashMap<>();

    long bytes;
  }

  private final Disposable<Contents> contents = new Disposable<>(Contents::new);
  private final long maxBytes;

  RecentHeads(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** One thread's work on some alerts of a shard. What it has seen stays until it is closed. */
  final class Draft implements AutoCloseable {
    private final StoreTag tag;
    private final Recipe recipe;
    private final AlertKeys rows;
    private final Map<Key, Page> pages = new HashMap<>();
    private long exposureId;
    private @Nullable Page page;

    Draft(StoreTag tag, Recipe recipe, AlertKeys rows) {
      this.tag = tag;
      this.recipe = recipe;
      this.rows = rows;
    }

    /** Those of its alerts that are still to be worked out. */
    AlertKeys lacking() {
      long[] ids = rows.alertIds();
      return rows.where(row -> !pageOf(ids[row]).has(Ids.keyOf(ids[row])));
    }

    /** Takes any alert of the shard. */
    void add(long alertId, byte[] bytes, int from, int to) {
      pageOf(alertId).add(Ids.keyOf(alertId), bytes, from, to);
    }

    void add(AlertKeys keys, Alerts light) {
      for (int row = 0; row < keys.size(); row++) {
        add(keys.alertIds()[row], light.heads(), light.headStart(row), light.headEnds()[row]);
      }
    }

    Alerts finish() {
      Bytes bytes = new Bytes(rows.size());
      int[] ends = new int[rows.size()];
      for (int row = 0; row < ends.length; row++) {
        pageOf(rows.alertIds()[row]).copy(Ids.keyOf(rows.alertIds()[row]), bytes);
        ends[row] = bytes.length;
      }
      return Alerts.light(bytes.array, ends);
    }

    @Override
    public void close() {
      count(pages);
    }

    private Page pageOf(long alertId) {
      if (page == null || exposureId != Ids.exposureOf(alertId)) {
        exposureId = Ids.exposureOf(alertId);
        page =
            pages.computeIfAbsent(
                new Key(tag, recipe, exposureId), key -> page(key, rows.countOf(exposureId)));
      }
      return page;
    }
  }

  /** Some alerts of a shard, if it has them all. */
  Optional<Alerts> find(StoreTag tag, Recipe recipe, AlertKeys rows) {
    try (Draft draft = new Draft(tag, recipe, rows)) {
      for (int row = 0; row < rows.size(); row += rows.countOf(rows.exposureId(row))) {
        Key key = new Key(tag, recipe, rows.exposureId(row));
        Page page = kept(key);
        if (page == null) {
          return Optional.empty();
        }
        draft.pages.put(key, page);
      }
      return draft.lacking().size() == 0 ? Optional.of(draft.finish()) : Optional.empty();
    }
  }

  private synchronized @Nullable Page kept(Key key) {
    return contents.get().pages.get(key);
  }

  private synchronized Page page(Key key, int expectedRows) {
    return contents.get().pages.computeIfAbsent(key, _ -> new Page(expectedRows));
  }

  private synchronized void count(Map<Key, Page> used) {
    Contents held = contents.get();
    used.forEach(
        (key, page) -> {
          if (page.equals(held.pages.get(key))) {
            long bytes = page.heapBytes();
            held.bytes += bytes - page.countedBytes;
            page.countedBytes = bytes;
          }
        });
    while (held.bytes > maxBytes) {
      held.bytes -= held.pages.pollFirstEntry().getValue().countedBytes;
    }
  }
}
