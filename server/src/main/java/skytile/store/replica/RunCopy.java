package skytile.store.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import skytile.limit.MemoryShare;
import skytile.save.ledger.Lineage;
import skytile.store.Region;
import skytile.store.shard.Consignment;
import skytile.store.shard.Offer;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Fetches what an offer names: its runs as they are, and the rest as pages. A refill, a move, a
 * mirror's copy, a backup and a restore all go this way.
 */
public final class RunCopy {
  /** Reads under way, so that the source's disk, the link and this disk all work at once. */
  private static final int WINDOW = 4;

  /** Offers that one copy holds in memory: 8 MiB by default. */
  private static final long GATHERED_BYTES = ((long) MemoryShare.PROCESS_MIB << 20) / 512;

  private record Asked(
      List<Offer.Stretch> stretches, CompletableFuture<ShardRuns.RunBytes> reply) {}

  private final ShardCopy.Source source;
  private final Executor writer;
  private final ShardRuns.Offered offered;
  private final Consignment into;
  private final Queue<Offer.Stretch> unasked = new ArrayDeque<>();
  private final Queue<Asked> asked = new ArrayDeque<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  private RunCopy(
      ShardCopy.Source source, Executor writer, ShardRuns.Offered offered, Consignment into) {
    this.source = source;
    this.writer = writer;
    this.offered = offered;
    this.into = into;
  }

  /**
   * Asks for an offer, and fails unless it is of what was wanted. Empty if the source has only
   * pages.
   */
  public static CompletableFuture<Optional<ShardRuns.Offered>> ask(
      ShardCopy.Source source, ShardRuns.OfferRuns wanted) {
    return gather(source, wanted, GATHERED_BYTES);
  }

  /**
   * Each commit writes the list of all shards' manifests, which can outweigh an offer that is full
   * of small runs. Such an offer needs no more of its node, so it joins the next, if that comes.
   */
  private static CompletableFuture<Optional<ShardRuns.Offered>> gather(
      ShardCopy.Source source, ShardRuns.OfferRuns wanted, long roomBytes) {
    return askOnce(source, wanted)
        .thenCompose(
            first -> {
              long bytes = first.map(it -> it.offer().bytesIfAllEnclosed()).orElse(0L);
              if (bytes < Offer.MESSAGE_BYTES || bytes >= roomBytes) {
                return CompletableFuture.completedFuture(first);
              }
              Offer offer = first.orElseThrow().offer();
              int last = offer.shards().getLast();
              List<Integer> rest = wanted.shards().stream().filter(it -> it > last).toList();
              if (rest.isEmpty()) {
                return CompletableFuture.completedFuture(first);
              }
              return gather(
                      source,
                      new ShardRuns.OfferRuns(rest, wanted.after(), wanted.asOf()),
                      roomBytes - bytes)
                  .exceptionally(_ -> Optional.empty()) // those shards' own copy meets it again
                  .thenApply(
                      next ->
                          next.map(it -> new ShardRuns.Offered(it.node(), offer.then(it.offer())))
                              .or(() -> first));
            });
  }

  private static CompletableFuture<Optional<ShardRuns.Offered>> askOnce(
      ShardCopy.Source source, ShardRuns.OfferRuns wanted) {
    return source
        .offer(wanted)
        .thenApply(
            answer -> {
              if (answer.filter(it -> !answers(it.offer(), wanted)).isPresent()) {
                throw new Unavailable("an offer is not of what was asked for");
              }
              return answer;
            });
  }

  private static boolean answers(Offer offer, ShardRuns.OfferRuns wanted) {
    Set<Integer> offered = Set.copyOf(offer.shards());
    return offer.after() == wanted.after()
        && offer.through() == wanted.asOf()
        && offered.contains(wanted.shards().getFirst())
        && wanted.shards().stream().filter(offered::contains).toList().equals(offer.shards());
  }

  /** What stands for the offer of a source that has only pages. */
  public static ShardRuns.Offered asPages(ShardRuns.OfferRuns wanted) {
    Region all = Region.ofExposures(wanted.after(), wanted.asOf());
    Offer.Lot lot =
        new Offer.Lot(wanted.shards().getFirst(), Lineage.NONE, List.of(), List.of(all));
    return new ShardRuns.Offered(0, new Offer(wanted.after(), wanted.asOf(), List.of(lot)));
  }

  /** Fills the consignment, and leaves it to the caller to commit or close. */
  public static CompletableFuture<Void> run(
      ShardCopy.Source source, Executor writer, ShardRuns.Offered offered, Consignment into) {
    RunCopy copy = new RunCopy(source, writer, offered, into);
    copy.then(CompletableFuture.completedFuture(null), _ -> copy.unasked.addAll(into.begin()));
    return copy.done;
  }

  private void advance() {
    while (asked.size() < WINDOW && !unasked.isEmpty()) {
      List<Offer.Stretch> next = nextRead();
      asked.add(new Asked(next, source.read(offered.node(), new ShardRuns.ReadRuns(next))));
    }
    Asked first = asked.poll();
    if (first != null) {
      then(first.reply(), bytes -> write(first.stretches(), bytes.stretches()));
    } else if (!into.lacking().isEmpty()) {
      Consignment.Lack lack = into.lacking().getFirst();
      then(
          ShardCopy.run(source, writer, lack.shard(), lack.region().through(), into.pages(lack)),
          _ -> {});
    } else {
      done.complete(null);
    }
  }

  private List<Offer.Stretch> nextRead() {
    List<Offer.Stretch> read = new ArrayList<>();
    for (int room = Offer.READ_BYTES;
        read.size() < Offer.READ_STRETCHES
            && !unasked.isEmpty()
            && unasked.element().length() <= room; ) {
      room -= unasked.element().length();
      read.add(unasked.remove());
    }
    return read;
  }

  private void write(List<Offer.Stretch> stretches, List<byte[]> bytes) {
    for (int at = 0; at < stretches.size(); at++) {
      into.add(stretches.get(at).length(), bytes.get(at));
    }
  }

  private <T> void then(CompletableFuture<T> awaited, Consumer<T> step) {
    Futures.listen(
        awaited.thenAcceptAsync(step.andThen(_ -> advance()), writer),
        _ -> {},
        done::completeExceptionally);
  }
}
