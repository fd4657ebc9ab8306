package skytile.owner;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.SortedMap;
import skytile.alert.Alerts;
import skytile.alert.LightAlerts;
import skytile.alert.Recipe;
import skytile.cluster.Charter;
import skytile.heads.HeadPage;
import skytile.owner.AlertSource.Built;
import skytile.owner.AlertSource.Order;

/** Deals some alerts to their shards, and packs the heads that those work out into one page. */
final class HeadOrders {
  private final AlertKeys keys;
  private final int[] shardOfRow;
  private final SortedMap<Integer, IntArrayList> rowsOfShard;

  HeadOrders(AlertKeys keys, Charter charter) {
    this.keys = keys;
    shardOfRow = keys.shards(charter);
    rowsOfShard = AlertKeys.rowsByShard(shardOfRow);
  }

  /** Those that have any of the alerts. */
  List<Integer> shards() {
    return List.copyOf(rowsOfShard.keySet());
  }

  List<Order> all() {
    return of(shards());
  }

  List<Order> of(List<Integer> shards) {
    return shards.stream()
        .map(it -> new Order(it, keys.select(requireNonNull(rowsOfShard.get(it)).toIntArray())))
        .toList();
  }

  /** The alerts of some of the shards. */
  AlertKeys keysOf(List<Integer> shards) {
    IntSet wanted = new IntOpenHashSet(shards);
    return keys.where(row -> wanted.contains(shardOfRow[row]));
  }

  /** There is an answer for each shard. */
  HeadPage pack(Recipe recipe, List<Built> answers) {
    return pack(recipe, answers, 0, keys.size());
  }

  /** The same of a range of its rows. */
  HeadPage pack(Recipe recipe, List<Built> answers, int from, int to) {
    Alerts[] byShard = new Alerts[rowsOfShard.lastKey() + 1];
    answers.forEach(built -> byShard[built.shard()] = built.alerts());
    int[] next = new int[byShard.length];
    for (int row = 0; row < from; row++) {
      next[shardOfRow[row]]++;
    }
    LightAlerts light = new LightAlerts(to - from);
    for (int row = from; row < to; row++) {
      light.put(row - from, byShard[shardOfRow[row]], next[shardOfRow[row]]++);
    }
    return HeadPage.of(recipe.schema(), light.finish());
  }
}
