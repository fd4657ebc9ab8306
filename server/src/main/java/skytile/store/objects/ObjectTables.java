package skytile.store.objects;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The tables of all a node's shards. Calls block, and any thread may make them. */
public final class ObjectTables {
  private final TableRoom room;
  private final Map<Integer, ShardTable> tables = new TreeMap<>();
  private boolean isListed;

  public ObjectTables(TableRoom room) {
    this.room = room;
  }

  public TableRoom room() {
    return room;
  }

  public synchronized ShardTable of(int shard) {
    list();
    return tables.computeIfAbsent(shard, _ -> new ShardTable(shard, room, List.of()));
  }

  /** Drops the tables of shards that have left, and others for as long as the disk is needed. */
  public void trim(IntPredicate isHeld) {
    Map<Integer, ShardTable> all;
    synchronized (this) {
      list();
      all = new TreeMap<>(tables);
    }
    all.forEach(
        (shard, table) -> {
          table.load();
          if (!isHeld.test(shard) || room.mustGiveWay()) {
            table.clear();
          }
        });
  }

  private void list() {
    if (!isListed) {
      Map<Integer, List<String>> names = new TreeMap<>();
      for (String name : room.disk.list()) {
        StretchFile.shardOf(name)
            .ifPresent(shard -> names.computeIfAbsent(shard, _ -> new ArrayList<>()).add(name));
      }
      names.forEach((shard, own) -> tables.put(shard, new ShardTable(shard, room, own)));
      isListed = true;
    }
  }
}
