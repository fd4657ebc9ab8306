package skytile.match;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import skytile.association.Catalog;
import skytile.association.KnownObjects;
import skytile.association.SearchArea;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.cluster.ReplicaCalls;
import skytile.limit.MemoryShare;
import skytile.sky.Healpix;
import skytile.sky.Pointing;
import skytile.sky.Ranges;
import skytile.store.replica.AnchorService.Patches;
import skytile.store.replica.AnchorService.Propose;
import skytile.world.Futures;
import skytile.world.World;

/**
 * Reads a field's objects from their tiles, a small part at a time, so that it holds up no decision
 * and stops soon when it is no longer wanted, or outgrows its share of memory.
 */
final class FieldLoad {
  /** No survey camera is wider. */
  static final double MAX_RADIUS_DEG = 5;

  /** A request is for so many cells of this order, which are a fortieth of the survey's field. */
  private static final int CELL_ORDER = 10;

  private static final int CELLS_A_REQUEST = 128;

  /** The tiles' answers are held until the catalog is made from them. */
  private static final long MAX_OBJECTS =
      MemoryShare.FIELD_INDEX.bytes() / (Catalog.BYTES_AN_OBJECT + 4 * Long.BYTES);

  private final World world;
  private final ReplicaCalls replicas;
  private final Charter charter;
  private final int order;
  private final long asOf;
  private final BooleanSupplier isWanted;
  private final List<KnownObjects> parts = new ArrayList<>();

  /**
   * Prepares a load.
   *
   * @param isWanted is asked on the control thread
   */
  FieldLoad(
      World world, ReplicaCalls replicas, Charter charter, long asOf, BooleanSupplier isWanted) {
    this.world = world;
    this.replicas = replicas;
    this.charter = charter;
    this.order = Math.max(CELL_ORDER, charter.tileOrder());
    this.asOf = asOf;
    this.isWanted = isWanted;
  }

  CompletableFuture<Catalog> start(Pointing pointing) {
    return CompletableFuture.supplyAsync(() -> requests(pointing), world.background())
        .thenComposeAsync(requests -> readOn(requests.iterator()), world.loop());
  }

  private List<Map<Integer, Patches>> requests(Pointing pointing) {
    long[] cover = ReadyField.skyOf(pointing).cover();
    return IntStream.range(0, cover.length / 2)
        .mapToObj(
            at ->
                LongStream.rangeClosed(
                    Healpix.parent(cover[2 * at], order),
                    Healpix.parent(cover[2 * at + 1] - 1, order)))
        .flatMap(LongStream::boxed)
        .distinct()
        .sorted(Comparator.comparingInt(this::shardOf))
        .gather(Gatherers.windowFixed(CELLS_A_REQUEST << (2 * (order - CELL_ORDER))))
        .map(this::byShard)
        .toList();
  }

  private Map<Integer, Patches> byShard(List<Long> cells) {
    return cells.stream()
        .collect(
            groupingBy(this::shardOf, TreeMap::new, collectingAndThen(toList(), this::patches)));
  }

  private int shardOf(long cell) {
    return charter.shardOf(Healpix.firstId(order, cell));
  }

  /** Of rising cells in one shard. */
  private Patches patches(List<Long> cells) {
    LongArrayList ranges = new LongArrayList();
    for (long cell : cells) {
      Ranges.append(ranges, Healpix.firstId(order, cell), Healpix.firstId(order, cell + 1));
    }
    return new Patches(shardOf(cells.getFirst()), SearchArea.of(ranges.toLongArray()));
  }

  private CompletableFuture<Catalog> readOn(Iterator<Map<Integer, Patches>> requests) {
    if (!isWanted.getAsBoolean()) {
      return Futures.unavailable("an exposure came first");
    }
    if (parts.stream().mapToLong(KnownObjects::size).sum() > MAX_OBJECTS) {
      return Futures.unavailable("it has over " + MAX_OBJECTS + " objects");
    }
    if (!requests.hasNext()) {
      return CompletableFuture.supplyAsync(this::catalog, world.background());
    }
    Map<Integer, Patches> next = requests.next();
    int limit = (int) (MAX_OBJECTS / next.size());
    return replicas
        .askInOrder(
            List.copyOf(next.keySet()),
            ReplicaCalls.Patience.USUAL,
            shards -> new Propose(asOf, shards.stream().map(next::get).toList(), limit))
        .thenComposeAsync(
            replies -> {
              List<KnownObjects> answers = ByShard.join(replies);
              parts.addAll(answers);
              return answers.stream().anyMatch(answer -> answer.size() >= limit)
                  ? Futures.unavailable("a part of it has too many objects")
                  : readOn(requests);
            },
            world.loop());
  }

  private Catalog catalog() {
    KnownObjects all = KnownObjects.sum(parts);
    parts.clear();
    return Catalog.ready(all, charter.matchRadiusArcsec());
  }
}
