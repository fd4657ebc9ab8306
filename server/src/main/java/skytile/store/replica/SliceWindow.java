package skytile.store.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.limit.MemoryShare;
import skytile.save.access.DecidedExposures;
import skytile.save.access.SliceService.Follow;
import skytile.save.access.SliceService.Followed;

/**
 * Fetches the slices of the next few large exposures at once, while earlier ones are appended. Each
 * has a request of its own, so that it is known where the next begins. Small exposures are fetched
 * only when they are wanted, many in one request. The control thread owns this.
 */
final class SliceWindow {
  interface Source {
    CompletableFuture<Followed> fetch(Follow request);

    /** Whether the exposure is worth a request of its own. */
    boolean isLarge(ExposureRecord exposure);

    /** Makes that request. */
    CompletableFuture<Followed> fetchLarge(Follow request, DecidedExposure exposure);

    /** Of the exposures that are fetched ahead, if this one is to be the last. */
    long mostBulkAhead(ExposureRecord next);
  }

  private record Fetch(long after, ExposureRecord exposure, CompletableFuture<Followed> answer) {
    /** Its slices, if they have come. */
    Optional<Followed.Slices> slices() {
      return answer.state() == Future.State.SUCCESS
              && answer.resultNow() instanceof Followed.Slices slices
          ? Optional.of(slices)
          : Optional.empty();
    }
  }

  /** Of those that are fetched ahead. A row takes 41 bytes. */
  static final int MAX_BULK = MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 900_000);

  private final DecidedExposures decided;
  private final Source source;

  /** Of consecutive exposures. */
  private final Deque<Fetch> ahead = new ArrayDeque<>();

  private List<Integer> shards = List.of();

  /** The last exposure that was asked for, unless the answer has yet to say which that is. */
  private Optional<Long> askedThrough = Optional.empty();

  SliceWindow(DecidedExposures decided, Source source) {
    this.decided = decided;
    this.source = source;
  }

  /** These shards' slices of the next exposure, and of any further ones that are at hand. */
  CompletableFuture<Followed> take(long after, List<Integer> wanted) {
    ahead.removeIf(fetch -> fetch.after() < after);
    if (ahead.isEmpty() || ahead.getFirst().after() != after || !wanted.equals(shards)) {
      clear();
      shards = wanted;
      Optional<DecidedExposure> next = largeAfter(after);
      if (next.isEmpty()) {
        return source.fetch(new Follow(after, decided.lineage(), shards, false));
      }
      fetch(after, next.get());
    }
    List<Fetch> taken = new ArrayList<>();
    do {
      taken.add(ahead.removeFirst());
    } while (!ahead.isEmpty() && ahead.getFirst().slices().isPresent());
    fill();
    return taken
        .getFirst()
        .answer()
        .thenApply(
            first ->
                taken.size() > 1 && taken.getFirst().slices().isPresent() ? joined(taken) : first);
  }

  /** Asks for those that have been decided since, as far as there is room. */
  void fill() {
    while (askedThrough.isPresent()) {
      long bulk = ahead.stream().mapToLong(fetch -> fetch.exposure().bulk()).sum();
      Optional<DecidedExposure> next = largeAfter(askedThrough.get());
      if (next.isEmpty()
          || bulk + next.get().exposure().bulk() > source.mostBulkAhead(next.get().exposure())) {
        return;
      }
      fetch(askedThrough.get(), next.get());
    }
  }

  void clear() {
    ahead.clear();
    askedThrough = Optional.empty();
  }

  private Optional<DecidedExposure> largeAfter(long after) {
    return decided.nextWithDigest(after).filter(next -> source.isLarge(next.exposure()));
  }

  private void fetch(long after, DecidedExposure exposure) {
    Follow request = new Follow(after, decided.lineage(), shards, true);
    ahead.add(new Fetch(after, exposure.exposure(), source.fetchLarge(request, exposure)));
    askedThrough = Optional.of(exposure.id());
  }

  private static Followed joined(List<Fetch> fetches) {
    List<Followed.Slices> parts = fetches.stream().map(it -> it.slices().orElseThrow()).toList();
    return new Followed.Slices(
        parts.getLast().through(),
        IntStream.range(0, parts.getFirst().byShard().size())
            .mapToObj(at -> parts.stream().flatMap(it -> it.byShard().get(at).stream()).toList())
            .toList());
  }
}
