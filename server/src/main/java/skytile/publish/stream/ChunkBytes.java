package skytile.publish.stream;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import skytile.alert.AlertColumns;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;

/**
 * A chunk's alerts as they are sent, end to end, which any subscriber may read. They are Avro,
 * unless the subscriber has asked for {@linkplain Subscriber#form JSON}.
 */
public final class ChunkBytes {
  /** A row's ids and offsets. */
  private static final long ROW_BYTES = 36;

  final Pages pages;

  /** 1 if each alert follows the zero byte that picks its branch of a union, and otherwise 0. */
  final int tagBytes;

  private final Chunk chunk;
  private final int[] offsets;
  private final int[] headLengths;

  /** By row. In the pages those rows hold light alerts. */
  private final NavigableMap<Integer, LongAlert> longAlerts = new TreeMap<>();

  private ChunkBytes(Chunk chunk, boolean isTagged, PagePool pool) {
    this.chunk = chunk;
    pages = new Pages(pool);
    tagBytes = isTagged ? 1 : 0;
    offsets = new int[chunk.keys().size() + 1];
    headLengths = new int[chunk.keys().size()];
  }

  /** Puts shards' alerts in the chunk's order. */
  static ChunkBytes join(
      Chunk chunk, int[] shardOfRow, Alerts[] byShard, boolean isTagged, PagePool pool) {
    ChunkBytes joined = new ChunkBytes(chunk, isTagged, pool);
    int[] next = new int[byShard.length];
    return joined.fill(row -> joined.add(row, byShard[shardOfRow[row]], next[shardOfRow[row]]++));
  }

  /** A copy of some rows, which are turned from Avro into JSON lines if that is asked for. */
  ChunkBytes select(BitSet rows, Chunk named, boolean toJson, PagePool pool) {
    ChunkBytes selected = new ChunkBytes(named, false, pool);
    int[] sources = rows.stream().toArray();
    return selected.fill(row -> selected.add(row, this, sources[row], toJson));
  }

  private ChunkBytes fill(IntConsumer addRow) {
    try {
      for (int row = 0; row < size(); row++) {
        pages.append(Pages.ZERO, 0, tagBytes);
        addRow.accept(row);
        offsets[row + 1] = pages.length();
      }
      return this;
    } catch (RuntimeException | OutOfMemoryError failure) {
      free();
      throw failure;
    }
  }

  private void add(int row, Alerts built, int at) {
    built.write(at, pages::append);
    headLengths[row] = built.headLength(at);
    LongHistory leftOut = built.longHistory(at);
    if (leftOut != null) {
      longAlerts.put(
          row, new LongAlert(schema(), objectId(row), alertId(row), built.bytes(at), leftOut));
    }
  }

  private void add(int row, ChunkBytes source, int at, boolean toJson) {
    if (toJson) {
      byte[] avro = source.bytes(at);
      pages.append(AlertJson.lines(schema(), avro, avro.length));
    } else {
      pages.append(source.pages, source.start(at), source.offset(at + 1));
    }
    headLengths[row] = source.headLengths[at];
    if (source.nextLong(at) == at) {
      longAlerts.put(row, source.longAlert(at));
    }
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

  /** The length of the alerts in a range of rows, without their tags. */
  public int length(int from, int to) {
    return offsets[to] - offsets[from] - tagBytes * (to - from);
  }

  /** Appends one alert. */
  public void copy(int row, ByteBuffer out) {
    pages.copy(start(row), offsets[row + 1], out);
  }

  public byte[] bytes(int row) {
    ByteBuffer out = ByteBuffer.allocate(length(row, row + 1));
    copy(row, out);
    return out.array();
  }

  /** Where a row begins in the pages, with its tag. */
  int offset(int row) {
    return offsets[row];
  }

  /** Where its alert begins. */
  int start(int row) {
    return offsets[row] + tagBytes;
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
      pages.copy(start(row), start(row) + headLengths[row], heads);
    }
    return AlertColumns.decode(schema(), heads.array(), size());
  }

  /** What it counts for in a cache. */
  long weight() {
    return 1024 + pages.capacity() + size() * ROW_BYTES;
  }

  void free() {
    pages.release();
  }
}
