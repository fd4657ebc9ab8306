package skytile.decide;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.Charter;
import skytile.limit.MemoryShare;
import skytile.store.replica.AnchorService.Patches;
import skytile.world.Unavailable;

/**
 * Reads the objects that a batch's decisions depend on. One answer from the tiles nearly always has
 * them all. A denser field is read in pieces, and each is thinned to what the rule could read, so
 * memory follows the detections and not the field.
 */
final class NearbyObjects {
  /** Gives, for each of these shards, the first objects of its patches. */
  interface Tiles {
    CompletableFuture<List<KnownObjects>> propose(Map<Integer, Patches> patches, int limit);
  }

  /** How many objects a piece may have, and how many the rule can take at once. */
  record Room(int piece, long whole) {
    private static final long PIECE_BYTES_AN_OBJECT = 288;
    private static final long BYTES_AN_OBJECT = 108;
    private static final long BYTES_A_DETECTION = 200;

    /** Rather than leave an exposure waiting, a decision takes most of the heap from the caches. */
    static Room at(int memoryMib, long detections) {
      long heapBytes = (long) memoryMib << 19;
      return new Room(
          (int) (MemoryShare.BULK_WORK.statedBytes() / PIECE_BYTES_AN_OBJECT),
          (heapBytes / 5 * 4 - detections * BYTES_A_DETECTION) / BYTES_AN_OBJECT);
    }
  }

  /** Only a node with more memory could decide the batch. */
  static final class TooDense extends Unavailable {
    private TooDense(String message) {
      super(message);
    }
  }

  private final Charter charter;
  private final ExposureBatch batch;
  private final Executor workers;
  private final Tiles tiles;
  private final Room room;

  /** One step at a time uses it. */
  private final List<KnownObjects> kept = new ArrayList<>();

  NearbyObjects(Charter charter, ExposureBatch batch, Executor workers, Tiles tiles, Room room) {
    this.charter = charter;
    this.batch = batch;
    this.workers = workers;
    this.tiles = tiles;
    this.room = room;
  }

  CompletableFuture<KnownObjects> read() {
    Map<Integer, Patches> all = new TreeMap<>();
    batch.patches(batch.shards()).forEach(patches -> all.put(patches.shard(), patches));
    return read(all);
  }

  private CompletableFuture<KnownObjects> read(Map<Integer, Patches> unread) {
    int limit = Math.max(1, room.piece() / Math.max(1, unread.size()));
    return tiles
        .propose(unread, limit)
        // A step of its own, so that the answers are garbage before the next takes its memory.
        .thenApplyAsync(answers -> keep(answers, unread, limit), workers)
        .thenCompose(
            rest -> rest.isEmpty() ? CompletableFuture.completedFuture(sum()) : read(rest));
  }

  /** Gives what is still to be read. */
  private Map<Integer, Patches> keep(
      List<KnownObjects> answers, Map<Integer, Patches> asked, int limit) {
    Map<Integer, Patches> rest = new TreeMap<>();
    for (KnownObjects answer : answers) {
      if (answer.size() >= limit) {
        long lastId = answer.ids()[answer.size() - 1];
        int shard = charter.shardOf(lastId);
        SearchArea area = Objects.requireNonNull(asked.get(shard)).area().after(lastId);
        if (area.size() > 0) {
          rest.put(shard, new Patches(shard, area));
        }
      }
    }
    KnownObjects piece = KnownObjects.sum(answers);
    kept.add(kept.isEmpty() && rest.isEmpty() ? piece : batch.thinned(piece));
    if (kept.stream().mapToLong(KnownObjects::size).sum() > room.whole()) {
      throw new TooDense(
          "%s detections lie near over %s objects, which is more than memory-mib=%s can decide. Start the voters with more"
              .formatted(batch.detections(), room.whole(), MemoryShare.PROCESS_MIB));
    }
    return rest;
  }

  private KnownObjects sum() {
    KnownObjects all = kept.size() == 1 ? kept.getFirst() : KnownObjects.sum(kept);
    kept.clear();
    return all;
  }
}
