package skytile.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.cluster.Charter;
import skytile.owner.AlertSource.Built;

/** Deals some alerts to their shards, and puts the shards' answers back in the stream's order. */
final class ShardOrders {
  /** Shorter runs of one shard's alerts cost less to copy together than to send apart. */
  private static final int LEAST_SHARED_BYTES = 8 << 10;

  private static final int NO_SHARD = -1;

  private final Heads heads;
  private final int[] shardOfRow;
  private final int[][] rowsOfShard;
  private final List<Integer> shards = new ArrayList<>();
  private int runs;
  private long ownBytes;

  /** An alert whose history is empty goes to no shard. */
  ShardOrders(Heads heads, Charter charter) {
    this.heads = heads;
    long[] objectIds = heads.keys().objectIds();
    shardOfRow = new int[objectIds.length];
    int[] counts = new int[charter.shards()];
    long tile = -1;
    for (int row = 0, shard = NO_SHARD; row < objectIds.length; row++) {
      if (heads.alert(row).historyLength() == 0) {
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
      if (shardOfRow[row] == NO_SHARD) {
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
