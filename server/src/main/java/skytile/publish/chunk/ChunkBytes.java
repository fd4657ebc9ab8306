package skytile.publish.chunk;

import java.util.NavigableMap;
import java.util.Objects;
import skytile.alert.AlertSchema;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.owner.AlertKeys;
import skytile.owner.BuiltAlerts;

/** A chunk's alerts as they are sent, which any subscriber may read. */
public final class ChunkBytes {
  /** A longer alert is sent from where it lies, whatever lies beside it. */
  public static final int LONG_BYTES = 16 << 10;

  private final AlertKeys keys;
  private final AlertSchema schema;
  private final AlertBytes alerts;

  /** By row. Those rows hold light alerts. */
  private final NavigableMap<Integer, LongHistory> leftOut;

  public ChunkBytes(AlertKeys keys, AlertSchema schema, BuiltAlerts built) {
    this.keys = keys;
    this.schema = schema;
    alerts = built.bytes();
    leftOut = built.leftOut();
  }

  public AlertBytes alerts() {
    return alerts;
  }

  public AlertSchema schema() {
    return schema;
  }

  public long alertId(int row) {
    return keys.alertIds()[row];
  }

  public long objectId(int row) {
    return keys.objectIds()[row];
  }

  public byte[] bytes(int row) {
    return alerts.bytes(row);
  }

  /** The first row from this one on whose history is left out, or else the size. */
  public int nextLong(int from) {
    return leftOut.isEmpty()
        ? keys.size()
        : Objects.requireNonNullElse(leftOut.ceilingKey(from), keys.size());
  }

  public LongAlert longAlert(int row) {
    LongHistory history = Objects.requireNonNull(leftOut.get(row));
    return new LongAlert(schema, objectId(row), alertId(row), bytes(row), history);
  }

  /** What it counts for in a cache. The spool counts its own pages, whoever holds them. */
  public long weight() {
    return new BuiltAlerts(alerts, leftOut).weight() - alerts.pageBytes();
  }

  public void free() {
    alerts.release();
  }
}
