package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import skytile.alert.LightAlert;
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
 */
public record Heads(AlertKeys keys, Recipe recipe, byte[] bytes, int[] ends) {
  public int size() {
    return ends.length;
  }

  public int start(int row) {
    return row == 0 ? 0 : ends[row - 1];
  }

  public int end(int row) {
    return ends[row];
  }

  /** Those of these rows, which rise, for sending. */
  public Heads select(int[] rows) {
    if (rows.length == size()) {
      return this;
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
    if (onlyIfCached && !store.isIndexCached(objects)) {
      return false;
    }
    try (FoundCurves found = store.find(objects, 0, keys.lastExposure() - 1)) {
      if (onlyIfCached && !found.isCached()) {
        return false;
      }
      DetectionLayout layout = recipe.schema().history();
      try (OpenCurves curves = found.open(layout.wanted())) {
        for (int row = 0; row < size(); row++) {
          int object = Arrays.binarySearch(objects, keys.objectIds()[row]);
          long through = keys.exposureId(row) - 1;
          join(
              row,
              to -> curves.write(object, through, layout, ByteSink.into(to)),
              withdrawals,
              out);
        }
      }
      return true;
    }
  }

  /** Adds one whole alert, with a step that appends the records of its history. */
  private void join(
      int row, Consumer<ByteBuffer> history, Withdrawals withdrawals, AlertBytes.Builder out) {
    LightAlert light = alert(row);
    ByteBuffer alert = out.begin(light.mostWholeBytes());
    if (light.nWithdrawn() == 0) {
      if (light.writeUpToRecords(ByteArrays.EMPTY_ARRAY, alert)) {
        history.accept(alert);
      }
      alert.put((byte) 0);
    } else {
      // The list comes before the records that it is made from.
      byte[] room = new byte[light.mostWholeBytes()];
      ByteBuffer records = ByteBuffer.wrap(room);
      history.accept(records);
      LongPredicate isWithdrawn = withdrawals.asOf(keys.exposureId(row));
      byte[] list = light.listWithdrawn(room, records.position(), isWithdrawn);
      light.writeWith(list, () -> alert.put(records.flip()), alert);
    }
    out.end();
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
