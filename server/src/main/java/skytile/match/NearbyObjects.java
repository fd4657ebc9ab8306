package skytile.match;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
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
public final class NearbyObjects {
  /** Gives, for each of these shards, the first objects of its patches. */
  public interface Tiles {
    CompletableFuture<List<KnownObjects>> propose(Map<Integer, Patches> patches, int limit);
  }

  /**
   * How many objects a piece may have, and how many the rule can take beside so many detections.
   */
  public record Room(int piece, long whole, long detections) {
    private static final long PIECE_BYTES_AN_OBJECT = 336;
    private static final long BYTES_AN_OBJECT = 124;
    private static final long BYTES_A_DETECTION = 200;

    /** Rather than leave an exposure waiting, a decision takes most of the heap from the caches. */
    public static Room at(int memoryMib, long detections) {
      long heapBytes = (long) memoryMib << 19;
      return new Room(
          (int) (MemoryShare.BULK_WORK.statedBytes() / PIECE_BYTES_AN_OBJECT),
          (heapBytes / 5 * 4 - detections * BYTES_A_DETECTION) / BYTES_AN_OBJECT,
          detections);
    }
  }

  /** Only a node with more memory could decide the batch. */
  public static final class TooDense extends Unavailable {
    private TooDense(String message) {
      super(message);
    }
  }

  private final Charter charter;
  private final UnaryOperator<KnownObjects> thinning;
  private final Executor workers;
  private final Tiles tiles;
  private final Room room;

  /** One step at a time uses it. */
  private final List<KnownObjects> kept = new ArrayList<>();

  public NearbyObjects(
      Charter charter,
      UnaryOperator<KnownObjects> thinning,
      Executor workers,
      Tiles tiles,
      Room room) {
    this.charter = charter;
    this.thinning = thinning;
    this.workers = workers;
    this.tiles = tiles;
    this.room = room;
  }

  /** Cuts an area whose ranges each lie in one tile. */
  public static Map<Integer, Patches> byShard(Charter charter, SearchArea area) {
    Map<Integer, ShardArea> parts = new TreeMap<>();
    for (int first = 0, end = 0; first < area.size(); first = end) {
      long tile = charter.tileOf(area.start(first));
      while (end < area.size() && charter.tileOf(area.start(end)) == tile) {
        end++;
      }
      parts
          .computeIfAbsent(charter.shardOf(area.start(first)), _ -> new ShardArea())
          .add(area, first, end);
    }
    Map<Integer, Patches> patches = new TreeMap<>();
    parts.forEach((shard, own) -> patches.put(shard, new Patches(shard, own.build())));
    return patches;
  }

  public CompletableFuture<KnownObjects> read(Map<Integer, Patches> unread) {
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
    kept.add(kept.isEmpty() && rest.isEmpty() ? piece : thinning.apply(piece));
    if (kept.stream().mapToLong(KnownObjects::size).sum() > room.whole()) {
      throw new TooDense(
          "%s detections lie near over %s objects, which is more than memory-mib=%s can decide. Start the voters with more"
              .formatted(room.detections(), room.whole(), MemoryShare.PROCESS_MIB));
    }
    return rest;
  }

  private KnownObjects sum() {
    KnownObjects all = kept.size() == 1 ? kept.getFirst() : KnownObjects.sum(kept);
    kept.clear();
    return all;
  }

  private static final class ShardArea {
    private final LongArrayList ranges = new LongArrayList();
    private final LongArrayList masks = new LongArrayList();

    void add(SearchArea area, int first, int end) {
      ranges.addElements(ranges.size(), area.ranges(), 2 * first, 2 * (end - first));
      masks.addElements(masks.size(), area.masks(), first, end - first);
    }

    SearchArea build() {
      return new SearchArea(ranges.toLongArray(), masks.toLongArray());
    }
  }
}
