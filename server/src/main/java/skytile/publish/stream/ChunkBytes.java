package skytile.publish.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import skytile.alert.AlertColumns;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.owner.AlertKeys;

/** A chunk's alerts as they are sent, which any subscriber may read. */
public final class ChunkBytes {
  /** A row's ids and offsets. */
  private static final long ROW_BYTES = 36;

  private final Chunk chunk;
  private final AlertBytes alerts;
  private final int[] headLengths;

  /** By row. Those rows hold light alerts. */
  private final NavigableMap<Integer, LongAlert> longAlerts;

  private ChunkBytes(
      Chunk chunk,
      AlertBytes alerts,
      int[] headLengths,
      NavigableMap<Integer, LongAlert> longAlerts) {
    this.chunk = chunk;
    this.alerts = alerts;
    this.headLengths = headLengths;
    this.longAlerts = longAlerts;
  }

  /** Puts shards' alerts in the chunk's order. */
  static ChunkBytes join(Chunk chunk, int[] shardOfRow, Alerts[] byShard) {
    AlertKeys keys = chunk.keys();
    var bytes =
        new AlertBytes.Builder(
            keys.size(),
            Arrays.stream(byShard)
                .filter(Objects::nonNull)
                .mapToLong(it -> (long) it.heads().length + it.histories().length + it.size())
                .sum());
    int[] headLengths = new int[keys.size()];
    NavigableMap<Integer, LongAlert> longAlerts = new TreeMap<>();
    int[] next = new int[byShard.length];
    for (int row = 0; row < keys.size(); row++) {
      Alerts built = byShard[shardOfRow[row]];
      int at = next[shardOfRow[row]]++;
      built.write(at, bytes.begin(built.length(at)));
      bytes.end();
      headLengths[row] = built.headLength(at);
      LongHistory leftOut = built.longHistory(at);
      if (leftOut != null) {
        longAlerts.put(
            row,
            new LongAlert(
                chunk.schema(),
                keys.objectIds()[row],
                keys.alertIds()[row],
                built.bytes(at),
                leftOut));
      }
    }
    return new ChunkBytes(chunk, bytes.build(), headLengths, longAlerts);
  }

  /** A copy of some rows. */
  ChunkBytes select(BitSet rows, Chunk named) {
    int[] sources = rows.stream().toArray();
    var bytes =
        new AlertBytes.Builder(sources.length, rows.stream().mapToLong(alerts::length).sum());
    NavigableMap<Integer, LongAlert> someLong = new TreeMap<>();
    for (int row = 0; row < sources.length; row++) {
      bytes.copy(alerts, sources[row]);
      if (longAlerts.containsKey(sources[row])) {
        someLong.put(row, longAlert(sources[row]));
      }
    }
    return new ChunkBytes(
        named, bytes.build(), rows.stream().map(row -> headLengths[row]).toArray(), someLong);
  }

  public AlertBytes alerts() {
    return alerts;
  }

  int size() {
    return headLengths.length;
  }

  public AlertSchema schema() {
    return chunk.schema();
  }

  public long alertId(int row) {
    return chunk.keys().alertIds()[row];
  }

  public long objectId(int row) {
    return chunk.keys().objectIds()[row];
  }

  public int length(int from, int to) {
    return Math.toIntExact(alerts.length(from, to));
  }

  public void copy(int row, ByteBuffer out) {
    alerts.copy(row, out);
  }

  public byte[] bytes(int row) {
    return alerts.bytes(row);
  }

  /** The first row from this one on whose history is left out, or else the size. */
  int nextLong(int from) {
    return Objects.requireNonNullElse(longAlerts.ceilingKey(from), size());
  }

  LongAlert longAlert(int row) {
    return Objects.requireNonNull(longAlerts.get(row));
  }

  AlertColumns decodeColumns() {
    ByteBuffer heads = ByteBuffer.allocate(Arrays.stream(headLengths).sum());
    for (int row = 0; row < size(); row++) {
      heads.put(alerts.view(row).limit(headLengths[row]));
    }
    return AlertColumns.decode(schema(), heads.array(), size());
  }

  /** What it counts for in a cache. */
  long weight() {
    return 1024 + alerts.weight() + size() * ROW_BYTES;
  }

  void free() {
    alerts.release();
  }
}
