package skytile.store.replica;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.ByShard;
import skytile.cluster.ClusterMap;
import skytile.cluster.Peers;
import skytile.cluster.ReplicaCalls;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.exposure.ContentHash;
import skytile.exposure.Curve;
import skytile.exposure.DetectionCodec;
import skytile.exposure.DetectionRows;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.exposure.Visit;
import skytile.store.read.FoundCurves;
import skytile.store.read.OpenCurves;
import skytile.store.shard.ShardStore;
import skytile.world.Futures;
import skytile.world.Invariants;
import skytile.world.Unavailable;
import skytile.world.World;

/** Puts an exposure together again from the shards, for when its file is gone. */
public final class StoredExposures {
  /** Asks for an exposure's rows in each of these shards, in any order. */
  public record ReadStoredRows(long exposureId, List<Integer> shards)
      implements Request.Query<ByShard<DetectionRows>> {}

  /** A crowded field that is cold takes a block of every one of its light curves from the disk. */
  private static final ReplicaCalls.Patience PATIENCE =
      new ReplicaCalls.Patience(Timeouts.LASTING, Duration.ofMinutes(5));

  private final World world;
  private final ReplicaCalls replicas;
  private final Shards shards;
  private final Supplier<Optional<ClusterMap>> map;

  /** It also answers other nodes. */
  public StoredExposures(
      World world,
      Peers peers,
      ReplicaCalls replicas,
      Shards shards,
      Supplier<Optional<ClusterMap>> map) {
    this.world = world;
    this.replicas = replicas;
    this.shards = shards;
    this.map = map;
    peers.handleWhileWanted(
        ReadStoredRows.class,
        (ask, asker) ->
            ByShard.of(
                ask.shards(),
                shard -> shard,
                shard ->
                    shards.read(
                        shard,
                        ask.exposureId(),
                        asker,
                        world.queries().shareOf(asker),
                        store -> rowsIn(store, ask.exposureId()))));
  }

  /** Gives just what was saved, as its hash proves, or fails. */
  public CompletableFuture<Exposure> read(ExposureRecord saved) {
    Optional<ClusterMap> known = map.get();
    if (known.isEmpty()) {
      return Futures.unavailable("this node has not heard from a leader yet");
    }
    return replicas
        .ask(known.get().allShards(), PATIENCE, some -> new ReadStoredRows(saved.id(), some))
        .thenCombineAsync(
            shards.keeper().reach(saved.id()),
            (replies, _) -> join(saved, ByShard.join(replies)),
            world.readers());
  }

  private Exposure join(ExposureRecord saved, List<DetectionRows> parts) {
    Exposure whole =
        new Exposure(
            saved.id(),
            saved.mjd(),
            saved.band(),
            DetectionRows.byKey(parts),
            shards.sky().coverage(saved.id()),
            saved.missingChips());
    if (!ContentHash.of(whole).equals(saved.hash())) {
      throw new Unavailable("the shards did not give exposure " + saved.id() + " as it was saved");
    }
    return whole;
  }

  private static DetectionRows rowsIn(ShardStore store, long id) {
    List<Visit> visits = store.visits(id, id, Integer.MAX_VALUE);
    if (visits.isEmpty()) {
      return DetectionRows.blank(0);
    }
    long[] objects = Arrays.stream(visits.getFirst().objectIds()).distinct().toArray();
    DetectionRows rows = DetectionRows.blank(visits.getFirst().size());
    ExtrasBuffer extras = new ExtrasBuffer();
    Curve curve = new Curve(false, 0);
    int row = 0;
    try (FoundCurves found = store.find(objects, id - 1, id);
        OpenCurves open = found.open(ExtrasWanted.ALL)) {
      for (int object = 0; object < objects.length; object++) {
        curve.startObject(id, id);
        if (open.read(object, curve).isPresent()) {
          curve.add(store.detections(objects[object], Ids.lastOf(id - 1), id, rows.size()), 0);
        }
        for (int at = curve.firstRowOf(id); at < curve.size; at++, row++) {
          copy(curve.reader(at), rows, row);
          extras.add(row, curve.extras, at);
        }
      }
    }
    Invariants.check(row == rows.size(), "light curves hold every detection of a visit");
    return rows.with(extras.build());
  }

  private static void copy(DetectionCodec.Reader record, DetectionRows rows, int row) {
    record.next();
    rows.keys()[row] = Ids.keyOf(record.id());
    rows.ra()[row] = record.ra();
    rows.dec()[row] = record.dec();
    rows.flux()[row] = record.flux();
    rows.fluxErr()[row] = record.fluxErr();
    rows.flags()[row] = record.flags();
  }
}
