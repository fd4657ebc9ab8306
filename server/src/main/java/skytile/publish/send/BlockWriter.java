package skytile.publish.send;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.alert.Section;
import skytile.buffer.AlertBytes;
import skytile.buffer.Slab;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Ids;
import skytile.filter.Matching;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.sky.Vector;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Cuts a subscription's alerts into blocks, for its {@link Outbox}. A block ends with the alert
 * that fills it, or with its exposure, and a long alert is a block by itself. So the bytes depend
 * on the alerts and the format alone.
 */
final class BlockWriter implements Subscriber {
  private static final Logger LOG = LoggerFactory.getLogger(BlockWriter.class);

  /**
   * A stripe does not work out the matches of other stripes' blocks. So it counts each alert's as
   * its watchlist's memory over this, which keeps a block within some megabytes whatever they are.
   */
  private static final int MATCHES_DIVISOR = 64;

  /** A byte of Avro may stand for a whole row of nulls, so a block's cells are bounded apart. */
  private static final int CELLS_BYTES = 2 << 20;

  private static final int MUCH_BYTES = 16 << 10;

  private final StreamSender sender;
  private final OpenStream stream;
  private final StreamSocket socket;
  private final Framing framing;
  private final Optional<Matching> toMatch;
  private final boolean isTagged;
  private final boolean isPlain;
  private final int mostAlerts;
  private final Executor executor;
  private final Outbox outbox;
  private final ProgressWriter progress;

  // The unfinished block. Another stripe's has a count and a length, but nothing is gathered.
  private @Nullable OpenBlock gathered;
  private long firstObjectId;
  private long firstAlertId;
  private int count;
  private long length;
  private long unfinishedBytes;

  /** Whether its last block was large and had to be rendered. */
  private volatile boolean rendersMuch;

  /** That of all its alerts, once it has had one. */
  private AlertSchema schema;

  private long blocks;
  private long lastAlertId;
  private boolean isAtOtherSchema;
  private boolean hasEnded;
  private boolean awaitsRewind;
  private @Nullable Refill refill;

  BlockWriter(
      StreamSender sender,
      OpenStream stream,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      StreamSocket socket) {
    this.sender = sender;
    this.stream = stream;
    this.socket = socket;
    this.framing = framing;

    schema = stream.start().schema();
    StreamFormat format = formats.apply(schema);
    isTagged = format.isTagged();
    isPlain = !format.isRendered() && !format.hasMatches();
    toMatch =
        Optional.of(stream.selection().filter())
            .filter(_ -> format.hasMatches())
            .map(Matching::new);
    // A stripe's count of the matches bounds its blocks already.
    int cellsBytes =
        framing.stripes() == 1 ? toMatch.map(Matching::cells).orElse(0) * format.bytesACell() : 0;
    mostAlerts = cellsBytes == 0 ? Integer.MAX_VALUE : Math.ceilDiv(CELLS_BYTES, cellsBytes);
    boolean rendersHistories = format.isRendered() && stream.selection().history();
    executor = stream.newExecutor(() -> rendersHistories || rendersMuch, this::cut);
    outbox =
        new Outbox(
            socket,
            sender.memory,
            sender.alertTurns,
            sender.clock,
            () -> executor.execute(this::rewind));
    progress =
        new ProgressWriter(
            outbox, stream.start(), formats, framing, sender::takeMarkTurn, this::after);
  }

  private void after(Duration delay, Runnable step) {
    if (delay.isZero()) {
      step.run();
    } else {
      socket.schedule(delay, () -> executor.execute(step));
    }
  }

  void start() {
    stream.keepUntil(socket.closed());
    sender.lateness.watch(stream, progress.format().isRendered(), outbox, socket);
    Futures.whenDone(socket.closed(), () -> executor.execute(this::dropUnfinished));
    executor.execute(
        () -> {
          progress.mark();
          outbox.flush();
          stream.deliverTo(this, executor);
        });
  }

  @Override
  public CompletableFuture<?> room() {
    return outbox.room();
  }

  /** Rendering is a wait that the reader has chosen, but a busy socket's thread is not. */
  @Override
  public OptionalLong readerNanos() {
    return isPlain ? OptionalLong.of(outbox.readerNanos()) : OptionalLong.empty();
  }

  @Override
  public void expect(List<DecidedExposure> exposures) {
    progress.expect(exposures);
  }

  @Override
  public int take(ChunkBytes chunk, int from, int to) {
    if (awaitsRewind || socket.closed().isDone()) {
      return to;
    }
    if (refill != null && !refill.isDone()) {
      return refill.take(chunk, from, to);
    }
    if (!takesNews()) {
      return to;
    }
    beginAlert(chunk.schema(), chunk.alertId(from));
    boolean isApart = isApart(chunk, from);
    if (isApart) {
      finishBlock();
    }
    if (count == 0) {
      firstObjectId = chunk.objectId(from);
      firstAlertId = chunk.alertId(from);
      gathered = framing.carries(blocks) ? newBlock() : null;
    }
    int blockBytes = progress.format().blockBytes();
    int end = from;
    do {
      gather(chunk, end++);
    } while (end < to && !isFull(blockBytes) && !isApart && !isApart(chunk, end));
    lastAlertId = chunk.alertId(end - 1);
    if (isFull(blockBytes) || isApart) {
      finishBlock();
      outbox.flush();
    }
    return end;
  }

  private boolean isFull(int blockBytes) {
    return length >= blockBytes || count >= mostAlerts;
  }

  /** Stripes may come from nodes of an earlier release, and all must cut their blocks alike. */
  private boolean isApart(ChunkBytes chunk, int row) {
    return framing.stripes() == 1 && progress.format().setsApart(chunk.alerts().length(row));
  }

  private void gather(ChunkBytes chunk, int row) {
    count++;
    if (gathered != null) {
      gathered.add(chunk.alerts(), row, chunk.alertId(row));
    }
    if (gathered != null && framing.stripes() == 1) {
      length = gathered.length();
    } else {
      length += (isTagged ? AlertBytes.TAG_BYTES : 0) + chunk.alerts().length(row);
      length += toMatch.isPresent() ? toMatch.get().memoryBytes() / MATCHES_DIVISOR : 0;
    }
  }

  @Override
  public void pause() {
    if (gathered != null && !gathered.isDropped()) {
      gathered.pause();
      if (countUnfinished(gathered.bytes().weight())) {
        return;
      }
    }
    dropUnfinished();
  }

  private void dropUnfinished() {
    if (gathered != null) {
      gathered.drop();
      boolean _ = countUnfinished(0);
    }
  }

  private boolean countUnfinished(long bytes) {
    long more = bytes - unfinishedBytes;
    unfinishedBytes = bytes;
    return sender.memory.countUnfinished(more);
  }

  @Override
  public void take(LongAlert alert) {
    if (awaitsRewind) {
      return;
    }
    if (refill != null && !refill.isDone()) {
      refill.pass(alert.alertId());
      return;
    }
    if (!takesNews()) {
      return;
    }
    beginAlert(alert.schema(), alert.alertId());
    finishBlock();
    progress.beforeBlock();
    lastAlertId = alert.alertId();
    if (framing.carries(blocks++)) {
      StreamFormat format = progress.format();
      Vector direction = MatchedAlert.directionOf(alert.light());
      Supplier<List<Section>> sections =
          () -> format.sections(alert, toMatch.map(it -> it.pages(direction)));
      outbox.add(new Unsent.Paged(stream.longHistories().parts(alert, sections)));
    }
    outbox.flush();
  }

  /**
   * A rewound stream repeats its alerts, but not all else: it may name other empty exposures, and a
   * range of time that had ended may meanwhile have gained a late one.
   */
  private boolean takesNews() {
    return !awaitsRewind && (refill == null || refill.isDone()) && !hasEnded;
  }

  private void beginAlert(AlertSchema schema, long alertId) {
    if (!progress.beginAlert(schema, Ids.exposureOf(alertId))) {
      isAtOtherSchema = true;
      throw new Unavailable("the alert schema changes here");
    }
    this.schema = schema;
  }

  @Override
  public void completed(long exposureId) {
    if (takesNews() && progress.isNews(exposureId)) {
      finishBlock();
      progress.complete(exposureId);
      outbox.flush();
    }
  }

  @Override
  public void heartbeat() {
    if (!room().isDone()) {
      dropUnfinished();
    } else if (!hasEnded) {
      progress.heartbeat();
      outbox.flush();
    }
  }

  @Override
  public void ended() {
    if (takesNews()) {
      hasEnded = true;
      after(
          sender.takeEndTurn(),
          () -> {
            progress.end();
            outbox.finish(socket::end);
          });
    }
  }

  @Override
  public void failed(Throwable why) {
    if (isAtOtherSchema) {
      progress.settle();
      outbox.finish(socket::abort);
    } else {
      socket.abort();
    }
  }

  private void rewind() {
    List<Unsent.Block> dropped = outbox.beginRefill();
    if (isAtOtherSchema) {
      socket.abort(); // It was about to be cut, and its reader resumes from wherever it is.
      return;
    }
    refill = new Refill(outbox, dropped, lastAlertId, this::newBlock, this::fill);
    awaitsRewind = true;
    sender.rewinds.incrementAndGet();
    stream.rewind(dropped.getFirst().firstObjectId, dropped.getFirst().firstAlertId);
  }

  @Override
  public void rewound() {
    awaitsRewind = false;
  }

  private OpenBlock newBlock() {
    return new OpenBlock(progress.format(), schema, toMatch);
  }

  private void finishBlock() {
    if (count == 0) {
      return;
    }
    progress.beforeBlock();
    sender.renderer.giveUp(Slab.excessBytes());
    if (gathered != null) {
      var block = new Unsent.Block(progress.format(), firstObjectId, firstAlertId, count);
      if (gathered.isDropped()) {
        gathered.drop();
        outbox.addDropped(block);
      } else {
        if (outbox.announce(gathered.length()) && !block.format.isRendered()) {
          gathered.pause();
        }
        gathered.finish();
        outbox.add(block, gathered);
        fill(block, gathered);
      }
      gathered = null;
      boolean _ = countUnfinished(0);
    }
    blocks++;
    count = 0;
    length = 0;
  }

  private void fill(Unsent.Block block, OpenBlock source) {
    if (source.lacksMatches()) {
      rendersMuch = true;
      outbox.fill(
          block,
          source,
          new Pieces(block.format, schema, source.takeApart(), stream.costlyExecutor()));
      return;
    }
    if (!block.format.isRendered()) {
      outbox.fill(block, source, source.bytes());
      return;
    }
    rendersMuch = source.length() >= MUCH_BYTES;
    CompletableFuture<?> filled =
        sender
            .renderer
            .render(block.format, stream.selection().history(), stream.costlyExecutor(), source)
            .thenAccept(bytes -> outbox.fill(block, source, bytes));
    if (filled.state() != CompletableFuture.State.SUCCESS) {
      Futures.listen(filled, _ -> outbox.flush(), this::cut);
    }
  }

  private void cut(Throwable why) {
    LOG.error("writing a stream failed", why);
    socket.abort();
  }
}
