package skytile.publish.send;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Optional;
import skytile.alert.MatchedAlert;
import skytile.buffer.AlertBytes;
import skytile.buffer.SlabRanges;
import skytile.filter.Watchlist;

/** The Avro alerts that are being gathered for one block. */
final class OpenBlock {
  /** An alert's ids and position lie within so many bytes of its start. */
  private static final int POSITION_BYTES = 96;

  private final int tagBytes;
  private final Optional<Watchlist> toMatch;
  private final LongList alertIds = new LongArrayList();
  private final IntList ends = new IntArrayList();
  private final SlabRanges bytes = new SlabRanges();

  /** Those since the last pause, uncopied. */
  private final SlabRanges latest = new SlabRanges();

  OpenBlock(boolean isTagged, Optional<Watchlist> toMatch) {
    tagBytes = isTagged ? AlertBytes.TAG_BYTES : 0;
    this.toMatch = toMatch;
  }

  void add(AlertBytes alerts, int row, long alertId) {
    latest.share(alerts.slab(row), alerts.start(row) - tagBytes, tagBytes + alerts.length(row));
    if (toMatch.isPresent()) {
      byte[] start = new byte[Math.min(POSITION_BYTES, alerts.length(row))];
      alerts.view(row).get(start);
      latest.copy(
          ByteBuffer.wrap(MatchedAlert.encode(start, toMatch.get()::matches))
              .position(start.length));
    }
    alertIds.add(alertId);
    ends.add(length());
  }

  /** Copies its alerts, which would each keep a whole slab alive while it waits for more. */
  void pause() {
    bytes.copy(latest);
    latest.release();
  }

  void finish() {
    bytes.share(latest);
    latest.release();
  }

  /** What it had at the last pause, or when it was finished. */
  SlabRanges bytes() {
    return bytes;
  }

  int length() {
    return bytes.length() + latest.length();
  }

  LongList alertIds() {
    return alertIds;
  }

  /** Where an alert starts in the bytes, or where the last one ends. */
  int start(int index) {
    return index == 0 ? 0 : ends.getInt(index - 1);
  }
}
