package skytile.publish.sheet;

import java.lang.ref.WeakReference;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.owner.AlertKeys;
import skytile.owner.PagedHeads;

/**
 * Some thousands of consecutive alerts of a span: their keys and, if anybody needs them, their
 * heads. Any thread may use it.
 */
public final class Sheet {
  /**
   * Equal keys name the same alerts in the same rows, even if two listings should differ.
   *
   * @param digest of its rows' ids, in order
   */
  public record Key(Span.Key span, int index, long digest) {}

  public static final int KEY_BYTES = 20;

  private final AlertKeys keys;
  private final @Nullable PagedHeads heads;
  private final boolean hasPrevious;
  private final Object identity = new Object();
  private final Set<AlertField> decoded = EnumSet.noneOf(AlertField.class);

  /** They are as large as the heads, quick to decode, and seldom needed after the first moment. */
  private WeakReference<AlertColumns> columns = new WeakReference<>(null);

  public Sheet(AlertKeys keys, @Nullable PagedHeads heads, boolean hasPrevious) {

    this.hasPrevious = hasPrevious;
    this.keys = keys;
    this.heads = heads;
  }

  public AlertKeys keys() {
    return keys;
  }

  public boolean hasHeads() {
    return heads != null;
  }

  public PagedHeads heads() {
    return Objects.requireNonNull(heads);
  }

  /** Whether every owner knew the previous detections when it was asked for. */
  public boolean hasPrevious() {
    return hasPrevious;
  }

  public long heapBytes() {
    return 1024 + (heads == null ? (long) KEY_BYTES * keys.size() : heads.heapBytes());
  }

  /** What filters of these fields read, for all its rows. */
  public synchronized AlertColumns columns(Set<AlertField> fields) {
    AlertColumns known = columns.get();
    if (known == null) {
      decoded.clear();
    }
    if (decoded.addAll(fields) || known == null) {
      // If decoding fails, no columns are left that lack a field.
      columns.clear();
      known = heads().columns(decoded, 0, keys.size()).knownAs(identity);
      columns = new WeakReference<>(known);
    }
    return known;
  }
}
