package skytile.owner;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import skytile.alert.LightAlert;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.exposure.Withdrawals;
import skytile.store.shard.ShardStore;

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
    return StoredHistories.read(
        store,
        keys,
        objects,
        recipe,
        onlyIfCached,
        (history, row) -> {
          if (alert(row).nWithdrawn() == 0) {
            join(row, history, out);
          } else {
            joinWithList(row, history, withdrawals, out);
          }
        });
  }

  /** Adds a whole alert that lists nothing withdrawn, with a step that appends its records. */
  void join(int row, Consumer<ByteBuffer> history, AlertBytes.Builder out) {
    LightAlert light = alert(row);
    ByteBuffer alert = out.begin(light.mostWholeBytes());
    if (light.writeUpToRecords(ByteArrays.EMPTY_ARRAY, alert)) {
      history.accept(alert);
    }
    alert.put((byte) 0);
    out.end();
  }

  /** The list comes before the records that it is made from. */
  private void joinWithList(
      int row, Consumer<ByteBuffer> history, Withdrawals withdrawals, AlertBytes.Builder out) {
    LightAlert light = alert(row);
    byte[] room = new byte[light.mostWholeBytes()];
    ByteBuffer records = ByteBuffer.wrap(room);
    history.accept(records);
    LongPredicate isWithdrawn = withdrawals.asOf(keys.exposureId(row));
    byte[] list = light.listWithdrawn(room, records.position(), isWithdrawn);
    ByteBuffer alert = out.begin(room.length);
    light.writeWith(list, () -> alert.put(records.flip()), alert);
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
