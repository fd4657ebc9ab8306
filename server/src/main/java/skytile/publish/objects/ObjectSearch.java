package skytile.publish.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import skytile.catalog.CatalogShelf;
import skytile.cluster.ByShard;
import skytile.cluster.Charter;
import skytile.filter.ObjectFilter;
import skytile.publish.lookup.ConeScan;
import skytile.publish.objects.ObjectScans.ScanObjects;
import skytile.publish.objects.ObjectScans.Scanned;
import skytile.publish.objects.ObjectScans.ShardRanges;
import skytile.publish.objects.ObjectScans.ShardStart;
import skytile.sky.Ranges;
import skytile.world.BadInput;

/** Puts a question to the owners of the shards that it can reach, turn by turn. */
public final class ObjectSearch {
  /**
   * Some of an answer's objects, in its order.
   *
   * @param last the rank to go on after, which is empty at the end
   */
  public record Hits(long[] ids, long[] last) {}

  private final ObjectView view;
  private final Question question;
  private final int keys;
  private final long[] ranges;
  private final List<ShardRanges> ownRanges;
  private final List<Integer> shards;
  private final DoubleConsumer betweenTurns;

  /**
   * Checks the question, and throws a mistake in it as {@link BadInput}.
   *
   * @param place {@link Ranges} that the objects must lie in
   * @param betweenTurns is told what share of the scan is done, and may throw to end it
   */
  public ObjectSearch(
      ObjectView view, Question question, long[] place, DoubleConsumer betweenTurns) {
    this.view = view;
    this.question = question;
    this.betweenTurns = betweenTurns;
    // Only the owners test rows, so no catalogue is read here.
    Question.Compiled compiled = question.compile(view.schema(), CatalogShelf.EMPTY);
    keys = compiled.order().keyCount();
    ranges =
        compiled.filters().stream()
            .map(ObjectFilter::cover)
            .reduce(place, (many, few) -> Ranges.common(few, many));
    ownRanges = dealt(ranges, view.cluster().charter());
    shards = ConeScan.shardsOf(view.cluster().charter(), ranges);
  }

  /**
   * Gives each shard its own of a list of small places, such as a watchlist's objects, or else
   * none.
   */
  private static List<ShardRanges> dealt(long[] ranges, Charter charter) {
    Map<Integer, LongArrayList> byShard = new TreeMap<>();
    for (int at = 0; at < ranges.length; at += 2) {
      if (charter.tileOf(ranges[at]) != charter.tileOf(ranges[at + 1] - 1)) {
        return List.of();
      }
      Ranges.append(
          byShard.computeIfAbsent(charter.shardOf(ranges[at]), _ -> new LongArrayList()),
          ranges[at],
          ranges[at + 1]);
    }
    return byShard.entrySet().stream()
        .map(it -> new ShardRanges(it.getKey(), it.getValue().toLongArray()))
        .toList();
  }

  /** What finding so many takes here: the ranks of this node, and those that the owners send. */
  public long memoryBytes(int limit, int owners) {
    return FirstRanks.memoryBytes(keys, limit) * (4 + owners) / 4
        + (long) Long.BYTES * ranges.length * (1 + owners);
  }

  public CompletableFuture<Long> count() {
    return scan(starts(0), new long[0], 0, new FirstRanks(keys, 0, new long[0]), 0);
  }

  /** The first objects after a rank, or of all if that is empty. */
  public CompletableFuture<Hits> find(long[] after, int limit) {
    BadInput.require(
        after.length == 0 || after.length == keys + 1, "next belongs to another order");
    FirstRanks first = new FirstRanks(keys, limit + 1, after);
    long from = keys == 0 ? idAfter(after) : 0;
    return scan(starts(from), after, limit + 1, first, 0)
        .thenApplyAsync(
            _ -> {
              long[][] ranks = first.result();
              return ranks[keys].length > limit
                  ? new Hits(Arrays.copyOf(ranks[keys], limit), FirstRanks.rankAt(ranks, limit - 1))
                  : new Hits(ranks[keys], new long[0]);
            },
            view.threads());
  }

  /** Where an answer by id goes on after a rank, which may be empty. */
  public static long idAfter(long[] rank) {
    return rank.length == 0 ? 0 : Math.clamp(rank[0], -1, Ranges.END - 1) + 1;
  }

  private List<ShardStart> starts(long from) {
    return shards.stream().map(shard -> new ShardStart(shard, from)).toList();
  }

  /** Gives the count, to which it adds what it finds. */
  private CompletableFuture<Long> scan(
      List<ShardStart> starts, long[] after, int limit, FirstRanks first, long count) {
    return view.cluster()
        .replicas()
        .askInOrder(
            starts.stream().map(ShardStart::shard).toList(),
            ObjectView.PATIENCE,
            some -> request(starts, Set.copyOf(some), after, limit))
        .thenComposeAsync(
            replies -> {
              List<Scanned> turns = ByShard.join(replies);
              turns.stream()
                  .filter(it -> !it.ranks().isEmpty())
                  .forEach(it -> first.offer(it.ranks().toArray(long[][]::new)));
              long counted = count + turns.stream().mapToLong(Scanned::count).sum();
              List<ShardStart> left =
                  turns.stream().flatMap(it -> it.unfinished().stream()).toList();
              if (left.isEmpty()) {
                return completedFuture(counted);
              }
              betweenTurns.accept(
                  1
                      - left.stream().mapToDouble(it -> 1 - (double) it.from() / Ranges.END).sum()
                          / starts(0).size());
              return scan(left, after, limit, first, counted);
            },
            view.threads());
  }

  private ScanObjects request(List<ShardStart> starts, Set<Integer> some, long[] after, int limit) {
    return new ScanObjects(
        starts.stream().filter(it -> some.contains(it.shard())).toList(),
        view.asOf(),
        view.schema().declared(),
        question,
        ownRanges.isEmpty() ? ranges : new long[0],
        ownRanges.stream().filter(it -> some.contains(it.shard())).toList(),
        after,
        limit,
        keys);
  }
}
