package skytile.serve.kafka;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.wire.Tag;
import skytile.world.Futures;

/**
 * The {@link Refusals} of all nodes whose clients have yet to fetch again. A client whose
 * connection breaks asks for the end on another, perhaps of another node. So every live node hears
 * of a refusal before the client does. Any thread may use it.
 */
public final class SharedRefusals {
  /** The longest session of a group's member. One that is away for longer starts at its commit. */
  static final Duration LIFE = Duration.ofMinutes(30);

  /** The oldest give way. */
  static final int MAX_OPEN = 1 << 15;

  /**
   * One that is open.
   *
   * @param asker a hash of the client's address and id, and the partition. Clients may share it
   * @param end at which that client skips nothing
   * @param node drawn by the node that refused, at its start
   * @param request that client's later connections to that node have only requests of higher
   *     numbers
   */
  @Tag("KafkaRefusal")
  public record Refusal(long asker, long end, long id, long node, int request) {}

  /** What one request has changed. */
  public record TellRefusals(List<Refusal> opened, List<Refusal> settled)
      implements Request.Live<Boolean> {}

  /**
   * What a client may be owed that asks on another connection. Among clients that look alike, each
   * is told the lowest end and settles the highest, so that none skips.
   */
  record Owed(long end, Refusal toSettle) {}

  private final long node = ThreadLocalRandom.current().nextLong();
  private final LongSupplier nanos;
  private final Function<TellRefusals, CompletableFuture<?>> tellOthers;
  private final SequencedMap<Refusal, Long> heardNanos = new LinkedHashMap<>();
  private final NavigableSet<Refusal> open =
      new TreeSet<>(
          Comparator.comparingLong(Refusal::asker)
              .thenComparingLong(Refusal::end)
              .thenComparingLong(Refusal::id));

  SharedRefusals(LongSupplier nanos, Function<TellRefusals, CompletableFuture<?>> tellOthers) {
    this.nanos = nanos;
    this.tellOthers = tellOthers;
  }

  /** The supplier gives the nodes that are live. One of release 5.0 declines to listen. */
  public static SharedRefusals among(Peers peers, Supplier<List<Integer>> live) {
    var shared =
        new SharedRefusals(
            System::nanoTime,
            news ->
                Futures.all(
                    live.get().stream()
                        .filter(it -> it != peers.self())
                        .map(it -> peers.call(it, news, Timeouts.ANSWER))
                        .toList()));
    peers.handle(
        TellRefusals.class,
        news -> {
          shared.hear(news);
          return CompletableFuture.completedFuture(true);
        });
    return shared;
  }

  /** A new one of this node, of which nobody has been told. */
  Refusal refusalOf(long asker, long end, int request) {
    return new Refusal(asker, end, ThreadLocalRandom.current().nextLong(), node, request);
  }

  /** Ends once the other nodes have heard it too, or have failed to. */
  CompletableFuture<?> tell(TellRefusals news) {
    hear(news);
    return tellOthers.apply(news);
  }

  synchronized void hear(TellRefusals news) {
    for (Refusal next : news.opened) {
      heardNanos.putLast(next, nanos.getAsLong());
      open.add(next);
    }
    news.settled.forEach(this::forget);
    forgetOld();
  }

  /** For a connection whose requests have had no lower number than this. */
  synchronized Optional<Owed> owedTo(long asker, int lowestRequest) {
    forgetOld();
    List<Refusal> own =
        open
            .subSet(refusalOf(asker, Long.MIN_VALUE, 0), refusalOf(asker, Long.MAX_VALUE, 0))
            .stream()
            .filter(it -> it.node != node || it.request < lowestRequest)
            .toList();
    return own.isEmpty()
        ? Optional.empty()
        : Optional.of(new Owed(own.getFirst().end, own.getLast()));
  }

  private void forgetOld() {
    while (!open.isEmpty()
        && (open.size() > MAX_OPEN
            || nanos.getAsLong() - heardNanos.firstEntry().getValue() >= LIFE.toNanos())) {
      forget(heardNanos.firstEntry().getKey());
    }
  }

  private void forget(Refusal refusal) {
    heardNanos.remove(refusal);
    open.remove(refusal);
  }
}
