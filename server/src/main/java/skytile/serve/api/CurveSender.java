package skytile.serve.api;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import skytile.arrow.TableWriter;
import skytile.coverage.UpperLimit;
import skytile.limit.Limiter;
import skytile.publish.chunk.LongHistories;
import skytile.publish.lookup.CurveBatches;
import skytile.serve.http.Call;
import skytile.serve.http.StreamConnection;
import skytile.world.Unavailable;

/**
 * Sends one table of light curves, on its handler's thread. It measures the curves, cuts them into
 * pages, and has a few pages read and encoded ahead of the one that the client is taking.
 */
final class CurveSender {
  static final int MEASURED_OBJECTS = 4096;
  private static final int PAGE_BYTES = 2 << 20;
  private static final int AHEAD_BYTES = 4 * PAGE_BYTES;

  /** What is ahead, as the curves that were read, as rows, and as text. */
  static final int MEMORY_BYTES = 4 * AHEAD_BYTES;

  private record Page(long length, CompletableFuture<List<Supplier<byte[]>>> batches) {}

  private final CurveBatches curves;
  private final TableWriter table;
  private final boolean hasLimits;
  private final LongPredicate isWithdrawn;
  private final Limiter turns;
  private final Executor threads;
  private final StreamConnection body;
  private final LongHistories histories;
  private final LongAnswer out;
  private final Queue<Page> ahead = new ArrayDeque<>();
  private long aheadBytes;

  /**
   * Makes one.
   *
   * @param turns bounds the pages that all of a node's senders have in the making
   */
  CurveSender(
      CurveBatches curves,
      LongHistories histories,
      TableWriter table,
      boolean hasLimits,
      LongPredicate isWithdrawn,
      Limiter turns,
      Executor threads,
      StreamConnection body) {
    this.curves = curves;
    this.table = table;
    this.hasLimits = hasLimits;
    this.isWithdrawn = isWithdrawn;
    this.turns = turns;
    this.threads = threads;
    this.body = body;
    this.histories = histories;
    out = new LongAnswer(body);
  }

  /**
   * Sends it all, or throws.
   *
   * @param coneOf gives what ends each of an object's rows
   * @param unmatched the cones that get a row with no object, after all others
   */
  void send(long[] objectIds, LongFunction<byte[]> coneOf, Stream<byte[]> unmatched) {
    out.send(table.header());
    LongArrayList page = new LongArrayList();
    List<byte[]> cones = new ArrayList<>();
    long length = 0;
    for (int from = 0; from < objectIds.length; from += MEASURED_OBJECTS) {
      long[] some =
          Arrays.copyOfRange(objectIds, from, Math.min(objectIds.length, from + MEASURED_OBJECTS));
      requireOpen();
      int[] lengths = Call.await(turns.run(1, 0, threads, () -> curves.measure(some)));
      int[] limits =
          hasLimits
              ? Call.await(turns.run(1, 0, threads, () -> curves.mostLimits(some)))
              : new int[some.length];
      for (int object = 0; object < some.length; object++) {
        byte[] cone = coneOf.apply(some[object]);
        long rowsBytes = CurveRows.length(curves.layout(), lengths[object], limits[object], cone);
        boolean isLong =
            curves.layout().mostBytes(lengths[object]) > PAGE_BYTES
                || (lengths[object] > 0 && rowsBytes > 2 * PAGE_BYTES);
        if (lengths[object] > 0 && !isLong) {
          page.add(some[object]);
          cones.add(cone);
          length += rowsBytes;
        }
        if (length >= (isLong ? 1 : PAGE_BYTES)) {
          begin(page.toLongArray(), List.copyOf(cones), length);
          page.clear();
          cones.clear();
          length = 0;
        }
        if (isLong) {
          sendLong(some[object], cone);
        }
      }
    }
    if (length > 0) {
      begin(page.toLongArray(), cones, length);
    }
    sendAllAhead();
    CurveRows rest = rowsToSend(0);
    unmatched.forEachOrdered(rest::addUnmatched);
    rest.finish();
    LongAnswer.sender(table::end).accept(body);
  }

  private CurveRows rowsToSend(long length) {
    return new CurveRows(
        table, curves.layout(), hasLimits, isWithdrawn, length, batch -> out.send(batch.get()));
  }

  private void sendAllAhead() {
    while (!ahead.isEmpty()) {
      sendPage();
    }
  }

  /** Sends a curve whose rows are longer than a page, by itself. */
  private void sendLong(long objectId, byte[] cone) {
    sendAllAhead();
    Queue<UpperLimit> covering =
        new ArrayDeque<>(Call.await(covering(new long[] {objectId})).getFirst());
    CurveRows rows = rowsToSend(PAGE_BYTES);
    LongHistories.Page first =
        Call.await(histories.records(curves.layout(), objectId, curves.asOf(), 0));
    LongAnswer.pages(histories, curves.layout(), objectId, curves.asOf(), first)
        .forEachOrdered(
            page -> rows.addDetections(objectId, curves.layout().reader(page), covering, cone));
    covering.forEach(limit -> rows.addLimit(objectId, limit, cone));
    rows.finish();
  }

  private CompletableFuture<List<List<UpperLimit>>> covering(long[] objectIds) {
    return hasLimits
        ? curves.covering(objectIds)
        : CompletableFuture.completedFuture(Collections.nCopies(objectIds.length, List.of()));
  }

  private void begin(long[] objectIds, List<byte[]> cones, long length) {
    while (!ahead.isEmpty() && aheadBytes + length > AHEAD_BYTES + PAGE_BYTES / 2) {
      sendPage();
    }
    aheadBytes += length;
    Supplier<CompletableFuture<List<Supplier<byte[]>>>> making =
        () ->
            curves
                .read(objectIds)
                .thenCombineAsync(
                    covering(objectIds),
                    (read, limits) -> {
                      List<Supplier<byte[]>> batches = new ArrayList<>();
                      CurveRows rows =
                          new CurveRows(
                              table, curves.layout(), hasLimits, isWithdrawn, length, batches::add);
                      for (int object = 0; object < objectIds.length; object++) {
                        Queue<UpperLimit> covering = new ArrayDeque<>(limits.get(object));
                        rows.addDetections(
                            objectIds[object], read[object], covering, cones.get(object));
                        for (UpperLimit limit : covering) {
                          rows.addLimit(objectIds[object], limit, cones.get(object));
                        }
                      }
                      rows.finish();
                      return batches;
                    },
                    threads);
    ahead.add(new Page(length, turns.run(length / PAGE_BYTES, 0, threads, making)));
  }

  private void sendPage() {
    Page page = ahead.remove();
    Call.await(page.batches()).forEach(batch -> out.send(batch.get()));
    aheadBytes -= page.length();
  }

  private void requireOpen() {
    if (body.closed().isDone()) {
      throw new Unavailable("the client has left");
    }
  }
}
