package skytile.publish.sheet;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import skytile.filter.Sifted;

/**
 * Bounds what sheets keep of the rows that the filters pass. That follows the number of filters,
 * and may be far more than a sheet weighs in its cache. The oldest are forgotten first. Any thread
 * may use it.
 */
final class Siftings {
  /** Far more than its own note takes, which outlasts the sheet. */
  private static final int ENTRY_BYTES = 8192;

  private record Kept(WeakReference<AtomicReference<@Nullable Sifted>> place, long bytes) {}

  private final long budgetBytes;
  private final Queue<Kept> kept = new ArrayDeque<>();
  private long heldBytes;

  Siftings(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Gives a place that holds it until newer ones need the room. */
  synchronized AtomicReference<@Nullable Sifted> keep(Sifted sifted) {
    AtomicReference<@Nullable Sifted> place = new AtomicReference<>(sifted);
    long bytes = ENTRY_BYTES + sifted.heapBytes();
    heldBytes += bytes;
    while (heldBytes > budgetBytes && !kept.isEmpty()) {
      Kept oldest = kept.remove();
      heldBytes -= oldest.bytes;
      var itsPlace = oldest.place.get();
      if (itsPlace != null) {
        itsPlace.set(null);
      }
    }
    kept.add(new Kept(new WeakReference<>(place), bytes));
    return place;
  }
}
