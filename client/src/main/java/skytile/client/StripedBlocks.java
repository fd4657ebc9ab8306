package skytile.client;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One stream over several connections to a node, which deals its blocks of alerts to them in turn.
 * Taking them in the same turn gives the stream's own order.
 *
 * <p>Every stripe has all the marks. One on the stripe whose turn it is holds for the whole stream,
 * since all earlier blocks have been taken by then. A failure also waits for its stripe's turn, so
 * what was handed out is always an unbroken beginning of the stream.
 */
final class StripedBlocks implements BlockSource {
  /** Lets the other connections run on while one recovers from a lost packet. */
  private static final int READ_AHEAD_BYTES = 128 << 20;

  private static final int MARK_BYTES = 1 << 10;

  private final List<Stripe> stripes = new ArrayList<>();
  private int turn;

  /** A mark of an earlier exposure than this has been overtaken on another stripe. */
  private long reached;

  /** Returns once the node has accepted every stripe. */
  static StripedBlocks open(
      StreamConnector connector, URI node, String target, String timeline, int count)
      throws IOException, InterruptedException {
    StripedBlocks all = new StripedBlocks();
    for (int index = 0; index < count; index++) {
      String own = "%s&stripe=%s/%s".formatted(target, index, count);
      all.stripes.add(new Stripe(connector, node, own, timeline, READ_AHEAD_BYTES / count));
    }
    try {
      for (Stripe stripe : all.stripes) {
        stripe.schema.get();
      }
      return all;
    } catch (ExecutionException refused) {
      all.close();
      throw new IOException(refused.getMessage(), refused);
    } catch (InterruptedException e) {
      all.close();
      throw e;
    }
  }

  @Override
  public Schema alertSchema() {
    return stripes.getFirst().schema.resultNow();
  }

  @Override
  public List<StreamEvent> nextBlock() throws IOException, InterruptedException {
    while (true) {
      List<StreamEvent> block = stripes.get(turn).take();
      switch (block.getLast()) {
        case StreamEvent.Alert alert -> {
          reached = alert.exposureId();
          turn = (turn + 1) % stripes.size();
          return block;
        }
        case StreamEvent.Progress mark when mark.completeThrough() >= reached -> {
          reached = mark.completeThrough();
          return block;
        }
        case StreamEvent.Progress _ -> {}
      }
    }
  }

  @Override
  public void close() {
    stripes.forEach(stripe -> stripe.reader.interrupt());
  }

  private record Arrival(List<StreamEvent> block, int bytes, @Nullable Throwable failure) {}

  /** One connection, which a thread of its own reads and decompresses. */
  private static final class Stripe {
    private final CompletableFuture<Schema> schema = new CompletableFuture<>();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final int mostBytes;
    private final Semaphore room;
    private final Thread reader;

    Stripe(StreamConnector connector, URI node, String target, String timeline, int mostBytes) {
      this.mostBytes = mostBytes;
      room = new Semaphore(mostBytes);
      reader =
          Thread.ofVirtual().name("stripe").start(() -> read(connector, node, target, timeline));
    }

    List<StreamEvent> take() throws IOException, InterruptedException {
      Arrival next = arrivals.take();
      if (next.failure() != null) {
        throw new IOException(next.failure().getMessage(), next.failure());
      }
      room.release(next.bytes());
      return next.block();
    }

    private void read(StreamConnector connector, URI node, String target, String timeline) {
      try (StreamConnector.Opened source = connector.open(node, target, _ -> {})) {
        if (!StreamConnector.timelineIn(source.headers()).equals(timeline)) {
          throw new IOException("the survey has forked");
        }
        schema.complete(source.alertSchema());
        for (List<StreamEvent> previous = List.of(); ; ) {
          List<StreamEvent> block = source.nextBlock();
          // Heartbeats would pile up on the stripes whose turn it is not.
          if (!block.equals(previous)) {
            int bytes = Math.clamp(StreamEvent.alertBytes(block), MARK_BYTES, mostBytes);
            room.acquire(bytes);
            arrivals.add(new Arrival(block, bytes, null));
          }
          previous = block;
        }
      } catch (Throwable failure) { // Whatever ends this thread, the reader must not wait for it.
        schema.completeExceptionally(failure);
        arrivals.add(new Arrival(List.of(), 0, failure));
      }
    }
  }
}
