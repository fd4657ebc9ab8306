package skytile.store.shard;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import skytile.alert.Alerts;
import skytile.alert.Recipe;
import skytile.coverage.LastLimits;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.Slice;
import skytile.exposure.Visit;
import skytile.exposure.Withdrawals;
import skytile.world.FolderDisk;

/**
 * Times, on one thread, the way from a shard's files to one exposure's alerts, a tile at a time as
 * streams ask for them. It ages an eighth of a field in a folder, unless that was done before.
 * Arguments: FOLDER VISITS all|fifth, for the share of the field's objects that the exposure hits.
 * The property {@code recipe} names another than the newest.
 */
public final class AlertBench {
  private static final int SHARDS = 8;
  private static final int ALERTS = 400_000;
  private static final int RECIPE = Integer.getInteger("recipe", Recipe.NEWEST);
  private static final int ROUNDS = 30;

  private record Order(ShardStore store, long[] objectIds, long[] alertIds) {
    Alerts build(boolean withHistory) {
      Recipe recipe = Recipe.of(RECIPE);
      return LentCurves.read(
          store,
          objectIds,
          Long.MAX_VALUE,
          ExtrasWanted.ALL,
          curves ->
              recipe.build(
                  objectIds, alertIds, curves, LastLimits.NONE, Withdrawals.NONE, withHistory));
    }
  }

  private AlertBench() {}

  public static void main(String[] args) {
    boolean isAged = Files.exists(Path.of(args[0]));
    int visits = Integer.parseInt(args[1]);
    boolean hitsAll = args[2].equals("all");
    Store store = new SegmentStore(new UnsyncedDisk(new FolderDisk(Path.of(args[0]))));
    List<Order> shards = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      ShardStore opened = store.open(shard);
      if (!isAged) {
        // Shards stop at different ages, so that the figures cover every phase of merging.
        new AgedField(shard, hitsAll ? ALERTS : 5 * ALERTS).age(opened, visits - 4 + shard);
      }
      AgedField field = new AgedField(shard, hitsAll ? ALERTS : 5 * ALERTS);
      Slice last = hitsAll ? field.fullSlice(visits + SHARDS) : field.slice(visits + SHARDS);
      opened.append(List.of(last), ModelShard.at(visits + SHARDS));
      shards.add(orderOf(opened, last.visit()));
    }
    List<Order> tiles = shards.stream().flatMap(shard -> byTile(shard).stream()).toList();
    CRC32C sum = new CRC32C();
    long bytes = 0;
    for (Order tile : tiles) {
      Alerts alerts = tile.build(true);
      for (int row = 0; row < alerts.size(); row++) {
        sum.update(alerts.bytes(row));
        bytes += alerts.length(row);
      }
    }
    System.out.printf(
        Locale.ROOT, "%,d bytes of alerts, with the checksum %x%n", bytes, sum.getValue());
    time("whole", tiles, tile -> tile.build(true));
    time("light", tiles, tile -> tile.build(false));
    time(
        "one in 100",
        shards.stream().flatMap(shard -> sparse(shard).stream()).toList(),
        some -> some.build(true));
    time("lengths", shards, shard -> shard.store.lightCurveBytes(shard.objectIds));
  }

  private static Order orderOf(ShardStore store, Visit visit) {
    return new Order(
        store,
        visit.objectIds(),
        Arrays.stream(visit.keys())
            .mapToLong(key -> Ids.alertId(visit.exposureId(), key))
            .toArray());
  }

  private static List<Order> byTile(Order shard) {
    List<Order> tiles = new ArrayList<>();
    long[] ids = shard.objectIds;
    for (int from = 0, to = 0; from < ids.length; from = to) {
      while (to < ids.length
          && AgedField.CHARTER.tileOf(ids[to]) == AgedField.CHARTER.tileOf(ids[from])) {
        to++;
      }
      tiles.add(
          new Order(
              shard.store,
              Arrays.copyOfRange(ids, from, to),
              Arrays.copyOfRange(shard.alertIds, from, to)));
    }
    return tiles;
  }

  /** As a filtered subscriber that has missed the shared windows asks for its own alerts. */
  private static List<Order> sparse(Order shard) {
    return IntStream.range(0, shard.alertIds.length)
        .filter(row -> row % 100 == 0)
        .boxed()
        .gather(Gatherers.windowFixed(16))
        .map(
            rows ->
                new Order(
                    shard.store,
                    rows.stream().mapToLong(row -> shard.objectIds[row]).toArray(),
                    rows.stream().mapToLong(row -> shard.alertIds[row]).toArray()))
        .toList();
  }

  /** Adds up each order's best time, which other work on the machine disturbs least. */
  private static void time(String name, List<Order> orders, Consumer<Order> work) {
    long[] bestNanos = new long[orders.size()];
    Arrays.fill(bestNanos, Long.MAX_VALUE);
    for (int round = 0; round < ROUNDS; round++) {
      for (int order = 0; order < orders.size(); order++) {
        long start = System.nanoTime();
        work.accept(orders.get(order));
        bestNanos[order] = Math.min(bestNanos[order], System.nanoTime() - start);
      }
    }
    int alerts = orders.stream().mapToInt(order -> order.alertIds.length).sum();
    double seconds = 1e-9 * Arrays.stream(bestNanos).sum() * ALERTS / alerts;
    System.out.printf(Locale.ROOT, "%s: %.3f core-seconds for %,d alerts%n", name, seconds, ALERTS);
  }
}
