package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.ObjectRows;
import skytile.limit.Holder;
import skytile.limit.Limiter;
import skytile.limit.MemoryShare;
import skytile.publish.lookup.ConePage;
import skytile.publish.lookup.Lookups;
import skytile.publish.objects.ObjectSearch;
import skytile.publish.objects.ObjectSearch.Hits;
import skytile.publish.objects.ObjectView;
import skytile.publish.objects.Question;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.Caller;
import skytile.sky.Ranges;
import skytile.world.Unavailable;

/**
 * Runs queries on objects within a node's limits, for any route. Calls block a handler's thread.
 */
final class ObjectAnswers {
  /** One scan finds at most so many. A longer answer takes several. */
  private static final int SCAN_ROWS =
      Math.max(10_000, MemoryShare.rowsAt(MemoryShare.PROCESS_MIB, 100_000));

  private static final Duration SCAN_TIME = Duration.ofSeconds(50);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A query that scans counts for at least this much, which lets 16 run at once. */
  private static final long SCAN_BYTES = MemoryShare.OBJECT_ANSWERS.bytes() / 16;

  final LedgerClient ledger;
  private final Lookups lookups;
  private final HandlerLimiter cones = new HandlerLimiter("searches of a cone for objects", 8);
  private final HandlerLimiter compilings = new HandlerLimiter("readings of queries", 4);
  private final Limiter memory =
      new Limiter("bytes for queries on objects", MemoryShare.OBJECT_ANSWERS.bytes());
  private final Shelter shelter = new Shelter(SCAN_BYTES, 12 * SCAN_BYTES);

  ObjectAnswers(LedgerClient ledger, Lookups lookups) {
    this.ledger = ledger;
    this.lookups = lookups;
  }

  /** The table as of the last decided exposure. */
  ObjectView view() {
    return view(Optional.empty());
  }

  /** The same, or as of an earlier one. */
  ObjectView view(Optional<Long> asOf) {
    return ObjectView.of(
        Call.await(lookups.batches()), asOf, lookups.threads().shareOf(Call.holder().origin()));
  }

  /**
   * Waits for the client's turn, and checks the question.
   *
   * @param place {@link Ranges} that the objects must lie in
   * @param limit the most rows that are wanted
   * @param ownBytes what the caller takes of memory until it closes the answer
   */
  Answer open(ObjectView view, Question question, long[] place, long limit, long ownBytes) {
    return open(view, question, place, limit, _ -> ownBytes);
  }

  /** The same for a caller whose memory follows the number of rows. */
  Answer open(
      ObjectView view, Question question, long[] place, long limit, LongUnaryOperator ownBytes) {
    return new Answer(view, question, place, limit, ownBytes);
  }

  /** One query, which holds its share until it is closed. */
  final class Answer implements AutoCloseable {
    private final ObjectView view;
    private final long limit;
    private final Holder client = Call.holder();
    private final Question question;

    /** A cone alone needs no scan, since the index has its ids in order. */
    private final Optional<ObjectSearch> search;

    private final LongUnaryOperator ownBytes;
    private Limiter.@Nullable Permit permit;
    private Shelter.@Nullable Claim claim;
    private @Nullable Hits first;
    private volatile long deadlineNanos;

    private Answer(
        ObjectView view, Question question, long[] place, long limit, LongUnaryOperator ownBytes) {
      this.view = view;
      this.limit = limit;
      this.question = question;
      boolean isCone =
          question.circle().isPresent()
              && question.where().isEmpty()
              && question.orderBy().isEmpty()
              && limit > 0
              && Arrays.equals(place, Ranges.wholeSky());

      search = isCone ? Optional.empty() : Optional.of(prepare(place));
      this.ownBytes = ownBytes;
      int owners = ledger.map().map(map -> map.members().size()).orElse(1);
      search.ifPresent(
          it ->
              charge(
                  Math.max(SCAN_BYTES, bytesFor(limit) + it.memoryBytes(scanRows(limit), owners))));
    }

    /** How many objects pass, whatever the limit. */
    long count() {
      return inTime(search.orElseGet(() -> prepare(Ranges.wholeSky()))::count).get();
    }

    /**
     * What the first scan finds, which is all of a page. Asking early turns a cut into a refusal.
     */
    Hits first() {
      return first == null ? startAfter(new long[0]) : first;
    }

    /**
     * The same, once, for an answer that begins after a rank. A cone pays for only what it finds.
     */
    Hits startAfter(long[] rank) {
      Hits hits =
          search.isPresent()
              ? find(rank, limit)
              : cones.pass(
                  () -> {
                    Hits inCone = find(rank, limit);
                    charge(bytesFor(inCone.last().length == 0 ? inCone.ids().length : limit));
                    return inCone;
                  });
      first = hits;
      return hits;
    }

    /**
     * Gives the rows in order, a batch at a time, and says whether the limit left any out.
     *
     * @param hasValues false if only ids and positions will be read
     */
    boolean forEach(boolean hasValues, Consumer<ObjectRows> taker) {
      Windows windows = new Windows(hasValues);
      ObjectRows rows = Call.await(windows.next());
      while (rows.size() > 0) {
        CompletableFuture<ObjectRows> coming = windows.next();
        for (int from = 0; from < rows.size(); from += view.batchRows()) {
          requireWanted();
          taker.accept(rows.slice(from, Math.min(rows.size(), from + view.batchRows())));
        }
        rows = Call.await(coming);
      }
      return windows.hits.last().length > 0;
    }

    /** Cuts the answer into windows. The next scan runs while those of the last are sent. */
    private final class Windows {
      private final boolean hasValues;
      private Hits hits = first();
      private long left = limit - hits.ids().length;
      private Optional<Supplier<Hits>> coming = following();
      private int from;

      Windows(boolean hasValues) {
        this.hasValues = hasValues;
      }

      /** It is empty at the end. */
      CompletableFuture<ObjectRows> next() {
        while (from == hits.ids().length && coming.isPresent()) {
          hits = coming.get().get();
          left -= hits.ids().length;
          coming = following();
          from = 0;
        }
        int end = Math.min(hits.ids().length, from + view.windowRows());
        long[] ids = Arrays.copyOfRange(hits.ids(), from, end);
        from = end;
        return hasValues && ids.length > 0
            ? view.rows(ids)
            : CompletableFuture.completedFuture(ObjectRows.ofIds(view.schema(), ids));
      }

      private Optional<Supplier<Hits>> following() {
        return left == 0 || hits.last().length == 0
            ? Optional.empty()
            : Optional.of(begin(hits.last(), left));
      }
    }

    @Override
    public void close() {
      if (permit != null) {
        permit.close();
      }
      if (claim != null) {
        claim.close();
      }
    }

    private long bytesFor(long rows) {
      return ownBytes.applyAsLong(rows) + view.windowBytes(rows);
    }

    private void charge(long bytes) {
      claim = shelter.claim(client, bytes);
      try {
        permit = memory.await(claim, bytes, 0, PATIENCE);
      } catch (Unavailable refusal) {
        close();
        throw refusal;
      }
    }

    private ObjectSearch prepare(long[] place) {
      return compilings.pass(() -> new ObjectSearch(view, question, place, this::betweenTurns));
    }

    private Hits find(long[] after, long rows) {
      return begin(after, rows).get();
    }

    /** Starts a scan, if one is needed, and gives what waits for the hits. */
    private Supplier<Hits> begin(long[] after, long rows) {
      return search.isPresent()
          ? inTime(() -> search.get().find(after, scanRows(rows)))
          : () -> inCone(ObjectSearch.idAfter(after), scanRows(rows));
    }

    private Hits inCone(long from, int rows) {
      LongArrayList ids = new LongArrayList();
      Optional<Long> next = Optional.of(from);
      while (next.isPresent() && ids.size() < rows) {
        requireWanted();
        ConePage page =
            Call.await(
                lookups.cone(
                    question.circle().orElseThrow().cone(),
                    view.asOf(),
                    next.get(),
                    rows - ids.size()));
        ids.addElements(ids.size(), page.objectIds());
        next = page.next();
      }
      return new Hits(ids.toLongArray(), next.stream().mapToLong(id -> id - 1).toArray());
    }

    private <T> Supplier<T> inTime(Supplier<CompletableFuture<T>> scan) {
      deadlineNanos = System.nanoTime() + SCAN_TIME.toNanos();
      CompletableFuture<T> begun = scan.get();
      return () -> Call.await(begun);
    }

    private void betweenTurns(double done) {
      requireWanted();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new Unavailable(
            ("the query had scanned %s%% of the objects at the limit of %s s. The table of objects"
                 + " is being remade, or the nodes are busy: ask again later, or narrow the query")
                .formatted((int) (100 * done), SCAN_TIME.toSeconds()));
      }
    }

    private void requireWanted() {
      if (client instanceof Caller caller && caller.gone().isDone()) {
        throw new Unavailable("the client has left");
      }
    }
  }

  private static int scanRows(long wanted) {
    return (int) Math.min(wanted, SCAN_ROWS);
  }
}
