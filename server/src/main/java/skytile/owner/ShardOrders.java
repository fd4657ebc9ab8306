package skytile.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import skytile.alert.Alerts;
import skytile.alert.LongHistory;
import skytile.alert.PreviousDetections;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.cluster.Charter;
import skytile.owner.AlertSource.Built;

/** Deals some alerts to their shards, and puts the shards' answers back in the stream's order. */
final class ShardOrders {
  /** Shorter runs of one shard's alerts cost less to copy together than to send apart. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  private static final int NO_SHARD = -1;

  private final @Nullable Heads heads;
  private final int[] shardOfRow;
  private final int[][] rowsOfShard;
  private final List<Integer> shards = new ArrayList<>();
  private int runs;
  private long ownBytes;

  /** With heads, an alert whose history is empty goes to no shard. */
  ShardOrders(AlertKeys keys, @Nullable Heads heads, Charter charter) {
    this.heads = heads;
    long[] objectIds = keys.objectIds();
    shardOfRow = new int[objectIds.length];
    int[] counts = new int[charter.shards()];
    long tile = -1;
    for (int row = 0, shard = NO_SHARD; row < objectIds.length; row++) {
      if (heads != null && heads.alert(row).historyLength() == 0) {
        shardOfRow[row] = NO_SHARD;
        ownBytes += heads.end(row) - heads.start(row);
        continue;
      }
      if (charter.tileOf(objectIds[row]) != tile) {
        tile = charter.tileOf(objectIds[row]);
        shard = charter.shardOf(objectIds[row]);
        runs++;
      }
      shardOfRow[row] = shard;
      if (counts[shard]++ == 0) {
        shards.add(shard);
      }
    }
    rowsOfShard = new int[counts.length][];
    shards.forEach(shard -> rowsOfShard[shard] = new int[counts[shard]]);
    for (int row = objectIds.length - 1; row >= 0; row--) {
      if (shardOfRow[row] != NO_SHARD) {
        rowsOfShard[shardOfRow[row]][--counts[shardOfRow[row]]] = row;
      }
    }
  }

  /** Those that have any of the alerts, in the order of their first. */
  List<Integer> shards() {
    return shards;
  }

  int[] rowsOf(int shard) {
    return rowsOfShard[shard];
  }

  Heads heads(AlertKeys keys, Recipe recipe, List<Built> answers) {
    Built[] byShard = byShard(answers);
    byte[] bytes = new byte[Math.toIntExact(answers.stream().mapToLong(Built::length).sum())];
    int[] ends = new int[shardOfRow.length];
    int size =
        answers.stream().allMatch(it -> it.alerts().previous().length > 0)
            ? PreviousDetections.ROW_BYTES
            : 0;
    byte[] previous = new byte[ends.length * size];
    int[] next = new int[byShard.length];
    for (int row = 0, end = 0; row < ends.length; row++) {
      Alerts light = byShard[shardOfRow[row]].alerts();
      int at = next[shardOfRow[row]]++;
      System.arraycopy(light.heads(), light.headStart(at), bytes, end, light.headLength(at));
      end += light.headLength(at);
      ends[row] = end;
      System.arraycopy(light.previous(), at * size, previous, row * size, size);
    }
    return new Heads(keys, recipe, bytes, ends, previous);
  }

  /** It releases the answers. */
  BuiltAlerts alerts(List<Built> answers) {
    long bytes = answers.stream().mapToLong(Built::length).sum();
    boolean shares = bytes >= (long) runs * LEAST_SHARED_BYTES;
    for (Built built : answers) {
      bytes -= shares && built.joined().isPresent() ? built.length() : 0;
    }
    AlertBytes.Builder out = new AlertBytes.Builder(shardOfRow.length, bytes + ownBytes);
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    Built[] byShard = byShard(answers);
    int[] next = new int[byShard.length];
    for (int row = 0; row < shardOfRow.length; row++) {
      if (heads != null && shardOfRow[row] == NO_SHARD) {
        heads.copy(row, out);
        continue;
      }
      Built built = byShard[shardOfRow[row]];
      int at = next[shardOfRow[row]]++;
      if (built.joined().isEmpty()) {
        built.alerts().write(at, out.begin(built.alerts().length(at)));
        out.end();
        LongHistory history = built.alerts().longHistory(at);
        if (history != null) {
          leftOut.put(row, history);
        }
      } else if (shares) {
        out.share(built.joined().get(), at);
      } else {
        out.copy(built.joined().get(), at);
      }
    }
    answers.forEach(built -> built.joined().ifPresent(AlertBytes::release));
    return new BuiltAlerts(out.build(), leftOut);
  }

  private Built[] byShard(List<Built> answers) {
    Built[] byShard = new Built[rowsOfShard.length];
    answers.forEach(built -> byShard[built.shard()] = built);
    return byShard;
  }
}
