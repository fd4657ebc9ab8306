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
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import skytile.arrow.TableWriter;
import skytile.exposure.DetectionCodec;
import skytile.limit.Limiter;
import skytile.publish.lookup.CurveBatches;
import skytile.publish.stream.LongAlert;
import skytile.publish.stream.LongHistories;
import skytile.serve.http.Call;
import skytile.serve.http.ChunkedBody;
import skytile.world.Unavailable;

/**
 * Sends one table of light curves, on its handler's thread. It measures the curves, cuts them into
 * pages, and has a few pages read and encoded ahead of the one that the client is taking.
 */
final class CurveSender {
  static final int MEASURED_OBJECTS = 4096;
  private static final int PAGE_BYTES = 2 << 20;
  private static final int LONG_PAGES_A_BATCH =
      PAGE_BYTES / (LongAlert.PAGE_DETECTIONS * DetectionCodec.MAX_BYTES);
  private static final int AHEAD_BYTES = 4 * PAGE_BYTES;

  /** What is ahead, as the curves that were read, as rows, and as text. */
  static final int MEMORY_BYTES = 4 * AHEAD_BYTES;

  private record Page(long length, CompletableFuture<List<Supplier<byte[]>>> batches) {}

  private final CurveBatches curves;
  private final TableWriter table;
  private final Limiter turns;
  private final Executor threads;
  private final ChunkedBody body;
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
      Limiter turns,
      Executor threads,
      ChunkedBody body) {
    this.curves = curves;
    this.table = table;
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
   */
  void send(long[] objectIds, LongFunction<byte[]> coneOf) {
    out.send(table.header());
    LongArrayList page = new LongArrayList();
    List<byte[]> cones = new ArrayList<>();
    long length = 0;
    for (int from = 0; from < objectIds.length; from += MEASURED_OBJECTS) {
      long[] some =
          Arrays.copyOfRange(objectIds, from, Math.min(objectIds.length, from + MEASURED_OBJECTS));
      requireOpen();
      int[] lengths = Call.await(turns.run(1, 0, threads, () -> curves.measure(some)));
      for (int object = 0; object < some.length; object++) {
        boolean isLong = lengths[object] > PAGE_BYTES;
        if (lengths[object] > 0 && !isLong) {
          page.add(some[object]);
          cones.add(coneOf.apply(some[object]));
          length += CurveRows.length(lengths[object], cones.getLast());
        }
        if (length >= (isLong ? 1 : PAGE_BYTES)) {
          begin(page.toLongArray(), List.copyOf(cones), length);
          page.clear();
          cones.clear();
          length = 0;
        }
        if (isLong) {
          sendLong(some[object], coneOf.apply(some[object]));
        }
      }
    }
    if (length > 0) {
      begin(page.toLongArray(), cones, length);
    }
    sendAllAhead();
    out.send(table.end());
    body.end();
  }

  private void sendAllAhead() {
    while (!ahead.isEmpty()) {
      sendPage();
    }
  }

  /** Sends a curve that is longer than a page, by itself. */
  private void sendLong(long objectId, byte[] cone) {
    sendAllAhead();
    LongHistories.Page first = Call.await(histories.records(objectId, curves.asOf(), 0));
    LongAnswer.pages(histories, objectId, curves.asOf(), first)
        .map(records -> new DetectionCodec.Reader(records, 0, records.length))
        .gather(Gatherers.windowFixed(LONG_PAGES_A_BATCH))
        .forEach(
            pages -> {
              long[] ids = pages.stream().mapToLong(_ -> objectId).toArray();
              List<byte[]> cones = Collections.nCopies(ids.length, cone);
              long length = CurveRows.length(PAGE_BYTES, cone);
              CurveRows.encode(
                      ids, cones, pages.toArray(DetectionCodec.Reader[]::new), length, table)
                  .forEach(batch -> out.send(batch.get()));
            });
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
                .thenApplyAsync(
                    read -> CurveRows.encode(objectIds, cones, read, length, table), threads);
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
