package skytile.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.association.Seekers;
import skytile.cluster.Charter;
import skytile.limit.MemoryShare;
import skytile.sky.Healpix;
import skytile.store.replica.AnchorService.Patches;
import skytile.world.Bisection;
import skytile.world.Unavailable;

/**
 * Reads the objects that a batch's decisions depend on. One answer from the tiles nearly always has
 * them all. A denser field is read in pieces, and once those are over one answer's worth, each is
 * thinned to what the rule could read. So memory follows the detections and not the field. Where
 * the whole field is dense the tiles do that, each for the detections that reach it.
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
    private static final long BYTES_AN_OBJECT = 108;
    private static final long BYTES_A_DETECTION = 200;

    /** Rather than leave an exposure waiting, a decision takes most of the heap from the caches. */
    public static Room at(int memoryMib, long detections) {
      long heapBytes = (long) memoryMib << 19;
      return new Room(
          (int) (MemoryShare.BULK_WORK.statedBytes() / PIECE_BYTES_AN_OBJECT),
          (heapBytes / 5 * 4 - detections * BYTES_A_DETECTION) / BYTES_AN_OBJECT,
          detections);
    }

    /** Whether it can hold so many objects, and two sets of verdicts on copies of them. */
    boolean allowsTwoAttempts(int objects) {
      return 3L * objects + detections * BYTES_A_DETECTION / BYTES_AN_OBJECT <= whole;
    }
  }

  /** Only a node with more memory could decide the batch. */
  public static final class TooDense extends Unavailable {
    private TooDense(String message) {
      super(message);
    }
  }

  private final Charter charter;
  private final List<Seekers> seekers;
  private final boolean tilesThin;
  private final Executor workers;
  private final Tiles tiles;
  private final Room room;

  // One step at a time uses these.
  private final List<KnownObjects> whole = new ArrayList<>();
  private final List<KnownObjects> thin = new ArrayList<>();
  private List<Map<Integer, Seekers>> seekersByShard = List.of();

  /**
   * Prepares a read.
   *
   * @param tilesThin false while some may run release 4.1, which ignores the detections
   */
  public NearbyObjects(
      Charter charter,
      List<Seekers> seekers,
      boolean tilesThin,
      Executor workers,
      Tiles tiles,
      Room room) {
    this.charter = charter;
    this.seekers = seekers;
    this.tilesThin = tilesThin;
    this.workers = workers;
    this.tiles = tiles;
    this.room = room;
  }

  /** Cuts an area whose ranges each lie in one tile. */
  public static Map<Integer, Patches> byShard(Charter charter, SearchArea area) {
    Map<Integer, IntArrayList> stretches = new TreeMap<>();
    for (int first = 0, end; first < area.size(); first = end) {
      long nextTile = Healpix.firstId(charter.tileOrder(), charter.tileOf(area.start(first)) + 1);
      end = Bisection.first(area.size(), at -> area.start(at) >= nextTile);
      IntArrayList own =
          stretches.computeIfAbsent(charter.shardOf(area.start(first)), _ -> new IntArrayList());
      own.add(first);
      own.add(end);
    }
    Map<Integer, Patches> patches = new TreeMap<>();
    stretches.forEach((shard, own) -> patches.put(shard, new Patches(shard, copy(area, own))));
    return patches;
  }

  /** The ranges of some stretches, each of which is given by its first and its end. */
  private static SearchArea copy(SearchArea area, IntArrayList stretches) {
    int size = 0;
    for (int at = 0; at < stretches.size(); at += 2) {
      size += stretches.getInt(at + 1) - stretches.getInt(at);
    }
    SearchArea part = new SearchArea(new long[2 * size], new long[size]);
    for (int at = 0, filled = 0; at < stretches.size(); at += 2) {
      int first = stretches.getInt(at);
      int length = stretches.getInt(at + 1) - first;
      System.arraycopy(area.ranges(), 2 * first, part.ranges(), 2 * filled, 2 * length);
      System.arraycopy(area.masks(), first, part.masks(), filled, length);
      filled += length;
    }
    return part;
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
    boolean isThin = !seekersByShard.isEmpty();
    // Where most shards have more, the whole field is dense.
    if (tilesThin && !isThin && 2 * rest.size() > asked.size()) {
      seekersByShard = seekers.stream().map(one -> one.byPart(charter::shardOf)).toList();
    }
    rest.replaceAll((shard, patches) -> new Patches(shard, patches.area(), seekersOf(shard)));
    // A few dense tiles also need a second read, and thinning costs a third as much as the rule.
    boolean fits = objectsKept() + objectsOf(answers) <= room.piece();
    if (isThin) {
      thin.addAll(answers);
    } else if (fits) {
      whole.addAll(answers);
    } else {
      keepThinned(answers);
    }
    if (objectsKept() > room.whole() && !whole.isEmpty()) {
      keepThinned(whole);
      whole.clear();
    }
    if (objectsKept() > room.whole()) {
      throw new TooDense(
          "%s detections lie near over %s objects, which is more than memory-mib=%s can decide. Start the voters with more"
              .formatted(room.detections(), room.whole(), MemoryShare.PROCESS_MIB));
    }
    return rest;
  }

  private void keepThinned(List<KnownObjects> parts) {
    thin.add(Seekers.thinned(KnownObjects.sum(parts), seekers));
  }

  private long objectsKept() {
    return objectsOf(whole) + objectsOf(thin);
  }

  private List<Seekers> seekersOf(int shard) {
    return seekersByShard.stream().map(one -> one.get(shard)).filter(Objects::nonNull).toList();
  }

  private static long objectsOf(List<KnownObjects> parts) {
    return parts.stream().mapToLong(KnownObjects::size).sum();
  }

  private KnownObjects sum() {
    List<KnownObjects> kept = Stream.concat(whole.stream(), thin.stream()).toList();
    whole.clear();
    thin.clear();
    return kept.size() == 1 ? kept.getFirst() : KnownObjects.sum(kept);
  }
}
