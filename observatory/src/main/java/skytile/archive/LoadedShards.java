package skytile.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.exposure.Decision;
import skytile.exposure.Exposure;
import skytile.exposure.Slice;
import skytile.save.access.Slicer;
import skytile.save.ledger.Lineage;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;

/** The shards of a load. Those that no target holds go to a scratch store, for their objects. */
final class LoadedShards implements AutoCloseable {
  private static final long FLUSH_BYTES = 256 << 20;

  private final Charter charter;
  private final boolean[] own;
  private final List<List<ShardStore>> replicas = new ArrayList<>();

  /** A node may lack the rows that its digest needs, so it stamps its shards when it starts. */
  private Lineage through = Lineage.NONE;

  LoadedShards(Charter charter, List<Loader.Target> targets, Store scratch) {
    this.charter = charter;
    own = new boolean[charter.shards()];
    for (int shard : IntStream.range(0, own.length).toArray()) {
      List<ShardStore> held =
          targets.stream()
              .filter(target -> target.shards().contains(shard))
              .map(target -> target.store().open(shard))
              .toList();
      own[shard] = !held.isEmpty();
      replicas.add(own[shard] ? held : List.of(scratch.open(shard)));
    }
  }

  boolean owns(int shard) {
    return own[shard];
  }

  KnownObjects objects(int shard, SearchArea area) {
    return replicas.get(shard).getFirst().objects(area, through.exposureId());
  }

  void append(Exposure exposure, Decision decision) {
    List<Optional<Slice>> slices = Slicer.cut(charter, exposure, decision);
    through = Lineage.unstamped(exposure.id());
    IntStream.range(0, own.length)
        .filter(shard -> slices.get(shard).isPresent())
        .parallel()
        .forEach(
            shard -> {
              List<Slice> kept = List.of(slices.get(shard).orElseThrow());
              replicas.get(shard).forEach(replica -> replica.append(kept, through));
            });
    if (all().stream().mapToLong(ShardStore::unflushedBytes).sum() > FLUSH_BYTES) {
      flush();
    }
  }

  /** Leaves every shard synced at the last exposure, with no merge due. */
  void flush() {
    all().parallelStream()
        .forEach(
            shard -> {
              shard.append(List.of(), through);
              shard.flush();
              for (boolean due = true; due; ) {
                due = shard.merge();
              }
            });
  }

  private List<ShardStore> all() {
    return replicas.stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    all().forEach(ShardStore::close);
  }
}
