package skytile.publish.send;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import skytile.alert.MatchedAlert;
import skytile.buffer.AlertBytes;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;
import skytile.filter.Watchlist;

/** The Avro alerts that are being gathered for one block. */
final class OpenBlock {
  /** An alert's ids and position lie within so many bytes of its start. */
  private static final int POSITION_BYTES = 96;

  private final int tagBytes;
  private final boolean isRendered;
  private final Optional<Watchlist> toMatch;
  private final LongList alertIds = new LongArrayList();
  private final IntList ends = new IntArrayList();
  private final SlabRanges bytes = new SlabRanges();

  /** Those since the last pause, uncopied. */
  private final SlabRanges latest = new SlabRanges();

  // The last of those, which lie side by side. They are in memory that the caller keeps alive.
  private @Nullable Slab runSlab;
  private int runStart;
  private int runBytes;

  private int count;
  private int droppedBytes;

  OpenBlock(StreamFormat format, Optional<Watchlist> toMatch) {
    tagBytes = format.isTagged() ? AlertBytes.TAG_BYTES : 0;
    isRendered = format.isRendered();
    this.toMatch = toMatch;
  }

  /** The alerts must stay alive until it is paused or finished. */
  void add(AlertBytes alerts, int row, long alertId) {
    int from = alerts.start(row) - tagBytes;
    if (from != runStart + runBytes || !alerts.slab(row).equals(runSlab)) {
      endRun();
      runSlab = alerts.slab(row);
      runStart = from;
    }
    runBytes += tagBytes + alerts.length(row);
    count++;
    if (toMatch.isPresent()) {
      endRun();
      byte[] start = new byte[Math.min(POSITION_BYTES, alerts.length(row))];
      alerts.view(row).get(start);
      latest.copy(
          ByteBuffer.wrap(MatchedAlert.encode(start, toMatch.get()::matches))
              .position(start.length));
    }
    if (isRendered) {
      alertIds.add(alertId);
      ends.add(length());
    }
  }

  private void endRun() {
    if (runSlab != null) {
      latest.share(runSlab, runStart, runBytes);
      runSlab = null;
      runBytes = 0;
    }
  }

  int count() {
    return count;
  }

  /** Copies its alerts, which would each keep a whole slab alive while it waits for more. */
  void pause() {
    if (runSlab != null && latest.length() == 0) {
      // A filter's usual case, which should not touch the count of a slab that a crowd shares.
      bytes.copy(runSlab.view(runStart, runBytes));
      runSlab = null;
      runBytes = 0;
      return;
    }
    endRun();
    bytes.copy(latest);
    latest.release();
  }

  /** Lets go of its alerts. It goes on counting, so the block ends where it would have. */
  void drop() {
    finish();
    droppedBytes += bytes.length();
    bytes.release();
  }

  boolean isDropped() {
    return droppedBytes > 0;
  }

  void finish() {
    endRun();
    bytes.share(latest);
    latest.release();
  }

  /** What it had at the last pause, or when it was finished. */
  SlabRanges bytes() {
    return bytes;
  }

  int length() {
    return droppedBytes + bytes.length() + latest.length() + runBytes;
  }

  /** They and their starts are kept only for a format that is rendered. */
  LongList alertIds() {
    return alertIds;
  }

  /** Where an alert starts in the bytes, or where the last one ends. */
  int start(int index) {
    return index == 0 ? 0 : ends.getInt(index - 1);
  }
}
