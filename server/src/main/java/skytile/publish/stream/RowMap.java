package skytile.publish.stream;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A value for some rows of a sheet. A stream that takes everything looks each row up several times,
 * on one thread, and a hash map would make that thread slower than its socket. The rows are in
 * small pages, so that a few of them take little memory.
 */
final class RowMap<V> {
  private static final int PAGE_ROWS = 32;

  private final ObjectArrayList<@Nullable Page<V>> pages = new ObjectArrayList<>();

  private static final class Page<V> {
    final ObjectArrayList<@Nullable V> values = new ObjectArrayList<>(PAGE_ROWS);
    int count;

    Page() {
      values.size(PAGE_ROWS);
    }
  }

  @Nullable V get(int row) {
    Page<V> page = pageOf(row);
    return page == null ? null : page.values.get(row % PAGE_ROWS);
  }

  void put(int row, V value) {
    Page<V> page = pageOf(row);
    if (page == null) {
      page = new Page<>();
      while (pages.size() <= row / PAGE_ROWS) {
        pages.add(null);
      }
      pages.set(row / PAGE_ROWS, page);
    }
    page.count += page.values.set(row % PAGE_ROWS, value) == null ? 1 : 0;
  }

  /** Does nothing if the row has another value. */
  void remove(int row, V value) {
    Page<V> page = pageOf(row);
    if (page != null && value.equals(page.values.get(row % PAGE_ROWS))) {
      page.values.set(row % PAGE_ROWS, null);
      if (--page.count == 0) {
        pages.set(row / PAGE_ROWS, null);
      }
    }
  }

  private @Nullable Page<V> pageOf(int row) {
    return row / PAGE_ROWS < pages.size() ? pages.get(row / PAGE_ROWS) : null;
  }
}
