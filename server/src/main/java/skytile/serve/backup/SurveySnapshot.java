package skytile.serve.backup;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.register.RegisterSource;
import skytile.save.register.RegisterStore;
import skytile.store.replica.ShardCopy;
import skytile.store.shard.Store;

/** A whole survey as of one exposure, to be read from a running cluster or from a backup. */
public record SurveySnapshot(
    BackupContents contents, ShardCopy.Source pages, RegisterSource register) {
  /** Few, because each takes one of a live node's background threads. */
  private static final int SHARDS_AT_ONCE = 4;

  public List<Integer> allShards() {
    return IntStream.range(0, contents.charter().shards()).boxed().toList();
  }

  /** Reads the register, by rising id. */
  public void forEachRow(Consumer<RegisterRow> action) {
    for (long after = 0; after < contents.through(); ) {
      List<RegisterRow> rows = register.rows(after, contents.lineage()).join();
      rows.forEach(action);
      after = rows.getLast().id();
    }
  }

  /** Fills these registers, which are empty. */
  public void copyRegister(List<RegisterStore> stores) {
    RegisterWriter writer = new RegisterWriter(contents.charter(), stores);
    forEachRow(writer::add);
    writer.finish();
  }

  /** Replaces these shards of a store. */
  public void copy(List<Integer> shards, Store store) {
    Lineage lineage = contents.lineage();
    forEach(
        shards,
        (shard, threads) -> {
          try (Store.Replacement into = store.replace(shard)) {
            ShardCopy.run(pages, threads, shard, contents.through(), into).join();
            into.commit(lineage).close();
          }
        });
  }

  public static void forEach(List<Integer> shards, BiConsumer<Integer, Executor> job) {
    try (var threads = Executors.newCachedThreadPool()) {
      shards.stream()
          .gather(
              Gatherers.mapConcurrent(
                  SHARDS_AT_ONCE,
                  shard -> {
                    job.accept(shard, threads);
                    return shard;
                  }))
          .forEach(_ -> {});
    }
  }
}
