package skytile.publish.sheet;

import java.lang.ref.WeakReference;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.filter.Filter;
import skytile.filter.FilterIndex;
import skytile.filter.Sieve;
import skytile.filter.Sifted;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;

/**
 * Some thousands of consecutive alerts of a span: their keys and, if anybody needs them, their
 * heads, with the rows that each of the node's filters passes. Any thread may use it.
 */
public final class Sheet {
  /**
   * Equal keys name the same alerts in the same rows, even if two listings should differ.
   *
   * @param digest of its rows' ids, in order
   */
  public record Key(Span.Key span, int index, long digest) {}

  public static final int KEY_BYTES = 20;

  /** Running all filters through their index costs about as much as running so many alone. */
  private static final int SIFT_COST = 16;

  /** A filter is broad if it passes more of a sheet's rows than this. */
  public static final int NARROW_ROWS = 512;

  private final AlertKeys keys;
  private final @Nullable Heads heads;
  private final Siftings siftings;
  private final Set<AlertField> decoded = EnumSet.noneOf(AlertField.class);

  /** They are as large as the heads, quick to decode, and seldom needed after the first moment. */
  private WeakReference<AlertColumns> columns = new WeakReference<>(null);

  private volatile AtomicReference<@Nullable Sifted> sifted = new AtomicReference<>();
  private int runAlone;

  public Sheet(AlertKeys keys, @Nullable Heads heads, Siftings siftings) {

    this.siftings = siftings;
    this.keys = keys;
    this.heads = heads;
  }

  public AlertKeys keys() {
    return keys;
  }

  public boolean hasHeads() {
    return heads != null;
  }

  public Heads heads() {
    return Objects.requireNonNull(heads);
  }

  /** Without what the {@link Siftings} count. */
  public long heapBytes() {
    return 1024 + (heads == null ? (long) KEY_BYTES * keys.size() : heads.heapBytes());
  }

  /** Runs all of the node's filters. */
  synchronized void sift(FilterIndex filters) {
    Sieve sieve = filters.sieve();
    Sifted found = sieve.sift(columns(sieve.fields()), NARROW_ROWS);
    sifted = siftings.keep(found);
    runAlone = -found.rows().size() / SIFT_COST; // Hits make a sifting dearer.
  }

  /** Whether a filter is known to be broad here. */
  public boolean isBroad(FilterIndex.Entry filter) {
    Sifted known = sifted.get();
    return known != null && known.isBroad(filter);
  }

  /**
   * The rows that a filter passes. A filter that came after the sifting runs alone, until so many
   * have that sifting again would have been cheaper. So a crowd that arrives costs few siftings.
   */
  public int[] passing(Filter itself, FilterIndex.Entry filter, FilterIndex filters) {
    if (!isSifted(filter)) {
      synchronized (this) {
        if (!isSifted(filter) && ++runAlone > SIFT_COST) {
          sift(filters);
        }
      }
    }
    Sifted known = sifted.get();
    return known != null && known.holds(filter) && !known.isBroad(filter)
        ? known.rows(filter)
        : itself.passing(columns(itself.fields())).stream().toArray();
  }

  /** The rows in a range that pass a filter which is too costly to share a thread with others. */
  public int[] passing(Filter filter, int from, int to) {
    return filter.passing(heads().columns(filter.fields(), from, to)).stream()
        .map(row -> from + row)
        .toArray();
  }

  private boolean isSifted(FilterIndex.Entry filter) {
    Sifted known = sifted.get();
    return known != null && known.holds(filter);
  }

  private synchronized AlertColumns columns(Set<AlertField> fields) {
    AlertColumns known = decoded.addAll(fields) ? null : columns.get();
    if (known == null) {
      // If decoding fails, no columns are left that lack a field.
      columns.clear();
      known = heads().columns(decoded, 0, keys.size());
      columns = new WeakReference<>(known);
    }
    return known;
  }
}
