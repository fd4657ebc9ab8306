package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import skytile.alert.LightAlert;
import skytile.buffer.AlertBytes;

/**
 * Some heads, with the {@linkplain HotHistory hot histories} that make them whole without a
 * replica. Those learn from the heads as it is made. One thread at a time may use it.
 */
final class HotRows {
  /** An object that has come back within ten seconds will most likely do so again. */
  private static final double STARE_DAYS = 10.0 / 86_400;

  /** Shorter histories mostly come many to a read, which then costs little for each. */
  private static final int LEAST_BYTES = 8 << 10;

  // When a read has few objects, each level costs a leaf and a block, however few entries it has.
  private static final int FEW_ROWS = 16;
  private static final int LEAST_ENTRIES = 8;

  private final HotHistories cache;
  private final Heads heads;
  private final AlertKeys keys;
  private final @Nullable HotHistory[] held;

  /** The block of {@code withdrawnIds} of each row that it has. */
  private final byte[] @Nullable [] lists;

  private byte[] room = ByteArrays.EMPTY_ARRAY;

  /** The caller releases it. */
  HotRows(HotHistories cache, Heads heads) {
    this.cache = cache;
    this.heads = heads;
    keys = heads.keys();
    lists = new byte[heads.size()][];
    held = cache.hold(keys.objectIds(), heads.recipe().schema().history());
    try {
      follow();
    } catch (RuntimeException | OutOfMemoryError failure) {
      release(/* wereUsed= */ false);
      throw failure;
    }
  }

  private void follow() {
    for (int row = 0; row < held.length; row++) {
      HotHistory history = held[row];
      if (history != null && heads.alert(row).isJoinable()) {
        lists[row] = history.follow(heads.alert(row), keys.alertIds()[row]);
      }
    }
  }

  /** At least the length of a row's whole alert if it can {@link #write} that, and otherwise 0. */
  int mostBytes(int row) {
    LightAlert head = heads.alert(row);
    return lists[row] != null || head.historyLength() == 0 ? head.mostWholeBytes() : 0;
  }

  void write(int row, AlertBytes.Builder out) {
    byte[] list = lists[row];
    if (list == null) {
      heads.copy(row, out);
      return;
    }
    HotHistory history = Objects.requireNonNull(held[row]);
    LightAlert head = heads.alert(row);
    ByteBuffer alert = out.begin(head.mostWholeBytes());
    head.writeWith(list, () -> history.write(head, keys.exposureId(row), alert), alert);
    out.end();
  }

  /**
   * Keeps the history of a row that a replica has built, if that is worth it.
   *
   * @param readTogether how many rows were in its order
   */
  void offer(int row, AlertBytes built, int readTogether) {
    LightAlert head = heads.alert(row);
    int bytes = built.length(row);
    boolean isCostly =
        bytes >= LEAST_BYTES || (readTogether <= FEW_ROWS && head.historyLength() >= LEAST_ENTRIES);
    if ((held[row] == null && !isCostly) || !head.isJoinable()) {
      return;
    }
    if (held[row] == null) {
      held[row] =
          cache.admit(
              keys.objectIds()[row],
              head.schema().history(),
              bytes,
              head.daysSincePrevious() < STARE_DAYS);
    }
    HotHistory history = held[row];
    if (history != null) {
      room = ByteArrays.grow(room, bytes, 0);
      history.take(head, keys.alertIds()[row], built.view(row), room);
    }
  }

  /**
   * Ends it.
   *
   * @param wereUsed whether somebody took these alerts
   */
  void release(boolean wereUsed) {
    cache.release(keys.objectIds(), held, wereUsed);
  }
}
