package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import skytile.alert.AlertColumns;
import skytile.alert.AlertField;
import skytile.alert.LightAlert;
import skytile.alert.PreviousDetections;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Withdrawals;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;
import skytile.wire.ByteSink;

/**
 * The scalar fields of some alerts, which nobody changes.
 *
 * @param bytes begins with the light alerts, end to end
 * @param previous their {@link PreviousDetections}, or no bytes where no filter will read them
 */
public record Heads(AlertKeys keys, Recipe recipe, byte[] bytes, int[] ends, byte[] previous) {
  private static final int ROW_BYTES = 24;

  public Heads(AlertKeys keys, Recipe recipe, byte[] bytes, int[] ends) {
    this(keys, recipe, bytes, ends, ByteArrays.EMPTY_ARRAY);
  }

  public int size() {
    return ends.length;
  }

  public int start(int row) {
    return row == 0 ? 0 : ends[row - 1];
  }

  public int end(int row) {
    return ends[row];
  }

  public long heapBytes() {
    return 256L + bytes.length + previous.length + (long) ROW_BYTES * size();
  }

  /** The same, with the lengths of their light curves worked out from their counts. */
  public Heads measured() {
    int[] curveBytes = new int[size()];
    for (int row = 0; row < size(); row++) {
      long most = (alert(row).historyLength() + 1L) * recipe.schema().history().maxBytes();
      curveBytes[row] = Math.clamp(most + alert(row).mostListBytes(), 0, Integer.MAX_VALUE);
    }
    return new Heads(
        new AlertKeys(keys.objectIds(), keys.alertIds(), curveBytes),
        recipe,
        bytes,
        ends,
        previous);
  }

  /** What a filter of these fields reads of a range of rows. */
  public AlertColumns columns(Set<AlertField> fields, int from, int to) {
    int size = previous.length == 0 ? 0 : PreviousDetections.ROW_BYTES;
    byte[] its =
        to - from == size() ? previous : Arrays.copyOfRange(previous, from * size, to * size);
    return AlertColumns.decode(recipe.schema(), bytes, start(from), to - from, fields)
        .with(PreviousDetections.in(its, to - from));
  }

  /** Those of these rows, which rise, for sending. */
  public Heads select(int[] rows) {
    if (rows.length == size()) {
      return new Heads(keys, recipe, bytes, ends);
    }
    int[] someEnds = new int[rows.length];
    int length = 0;
    for (int at = 0; at < rows.length; at++) {
      length += end(rows[at]) - start(rows[at]);
      someEnds[at] = length;
    }
    byte[] some = new byte[length];
    for (int at = 0, from = 0; at < rows.length; from = someEnds[at++]) {
      System.arraycopy(bytes, start(rows[at]), some, from, someEnds[at] - from);
    }
    return new Heads(keys.select(rows), recipe, some, someEnds);
  }

  public void copy(int row, AlertBytes.Builder out) {
    out.begin(end(row) - start(row)).put(bytes, start(row), end(row) - start(row));
    out.end();
  }

  public LightAlert alert(int row) {
    return new LightAlert(recipe.schema(), bytes, start(row), end(row));
  }

  /** Whether each whole alert is just its head and its history. */
  boolean areJoinable() {
    int row = 0;
    while (row < size() && alert(row).isJoinable()) {
      row++;
    }
    return row == size();
  }

  /**
   * Adds their whole alerts, and says so. They are {@linkplain #areJoinable joinable}, and of this
   * one shard.
   *
   * @param onlyIfCached to do nothing if the histories would have to come from the disk
   */
  boolean join(
      ShardStore store, Withdrawals withdrawals, boolean onlyIfCached, AlertBytes.Builder out) {
    long[] objects = keys.where(row -> alert(row).historyLength() > 0).objects();
    try (FoundCurves found = store.find(objects, 0, keys.lastExposure() - 1)) {
      if (onlyIfCached && !found.isCached()) {
        return false;
      }
      try (OpenCurves curves = found.open(recipe.schema().history().wanted())) {
        join(objects, curves, withdrawals, out);
      }
      return true;
    }
  }

  private void join(
      long[] objects, OpenCurves curves, Withdrawals withdrawals, AlertBytes.Builder out) {
    DetectionLayout layout = recipe.schema().history();
    byte[] room = ByteArrays.EMPTY_ARRAY;
    for (int row = 0; row < keys.size(); row++) {
      int object = Arrays.binarySearch(objects, keys.objectIds()[row]);
      long through = keys.exposureId(row) - 1;
      LightAlert light = alert(row);
      ByteBuffer alert = out.begin(light.mostWholeBytes());
      if (light.nWithdrawn() == 0) {
        light.writeWith(
            ByteArrays.EMPTY_ARRAY,
            () -> curves.write(object, through, layout, ByteSink.into(alert)),
            alert);
      } else {
        // The list comes before the records that it is made from.
        room = ByteArrays.grow(room, light.mostWholeBytes(), 0);
        ByteBuffer records = ByteBuffer.wrap(room);
        curves.write(object, through, layout, ByteSink.into(records));
        byte[] list = light.listWithdrawn(room, records.position(), withdrawals.asOf(through + 1));
        light.writeWith(list, () -> alert.put(records.flip()), alert);
      }
      out.end();
    }
  }

  /** The light alerts, ready to send. The caller releases them. */
  public BuiltAlerts light() {
    AlertBytes.Builder alerts = new AlertBytes.Builder(size(), start(size()));
    for (int row = 0; row < size(); row++) {
      copy(row, alerts);
    }
    return new BuiltAlerts(alerts.build(), Collections.emptyNavigableMap());
  }
}
