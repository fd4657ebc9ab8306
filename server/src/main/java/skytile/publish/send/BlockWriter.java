package skytile.publish.send;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.alert.AlertSchema;
import skytile.alert.MatchedAlert;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.filter.Watchlist;
import skytile.publish.stream.ChunkBytes;
import skytile.publish.stream.LongAlert;
import skytile.publish.stream.LongHistories;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Writes a subscription to a connection. A block ends with the alert that fills it, or with its
 * exposure, and a long alert is a block by itself, so the bytes depend on the alerts and the format
 * alone.
 *
 * <p>A stream carries one schema, and is cut before the first alert of another. One that starts
 * among older exposures keeps its header back until it has an alert to send, so that a reader who
 * resumes after the last old alert that it wants gets the new schema, and is not cut again.
 */
final class BlockWriter implements Subscriber {
  private static final Logger LOG = LoggerFactory.getLogger(BlockWriter.class);

  /**
   * A stripe does not work out the matches of other stripes' blocks. So it counts each alert's as
   * its watchlist's memory over this, which keeps a block within some megabytes whatever they are.
   */
  private static final int MATCHES_DIVISOR = 64;

  /** A reader that has had this many marks can resume from them. */
  private static final int MAX_HELD_MARKS = 64;

  private final StreamSender sender;
  private final OpenStream subscription;
  private final Function<AlertSchema, StreamFormat> formats;
  private final StreamConnection connection;
  private final Outbox outbox;
  private final Executor executor;
  private final OpenBlock block;
  private final int tagBytes;
  private final Framing framing;
  private final Optional<Watchlist> toMatch;
  private final ProgressTracker progress;
  private final List<ProgressMark> heldMarks = new ArrayList<>();
  private CompletableFuture<?> longAlertSent = CompletableFuture.completedFuture(null);
  private StreamFormat format;

  /** Null until the header is sent. */
  private @Nullable AlertSchema schema;

  private boolean isAtOtherSchema;
  private long blocks;
  private int count;

  /** What the block counts as, on every stripe alike. */
  private long length;

  private BlockWriter(
      StreamSender sender,
      OpenStream subscription,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      StreamConnection connection) {
    this.sender = sender;
    this.subscription = subscription;
    this.formats = formats;
    this.format = formats.apply(subscription.start().schema());
    this.connection = connection;
    executor =
        subscription.newExecutor(
            why -> {
              LOG.error("writing a stream failed", why);
              connection.abort();
            });
    outbox = new Outbox(connection, sender, executor);
    block = new OpenBlock(sender.memory(), sender.shelf());
    tagBytes = format.isTagged() ? 1 : 0;
    this.framing = framing;
    toMatch = subscription.selection().filter().flatMap(Filter::toMatch);
    progress = new ProgressTracker(subscription.start());
  }

  /** Streams until the subscription ends or fails, or the connection closes. */
  static void connect(
      StreamSender sender,
      OpenStream subscription,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      StreamConnection connection) {
    BlockWriter writer = new BlockWriter(sender, subscription, formats, framing, connection);
    subscription.keepUntil(connection.closed());
    Futures.whenDone(connection.closed(), () -> writer.executor.execute(writer.block::discard));
    writer.executor.execute(
        () -> {
          writer.sendProgress(false);
          subscription.deliverTo(writer, writer.executor);
        });
  }

  @Override
  public CompletableFuture<?> room() {
    return longAlertSent.isDone() ? outbox.room() : longAlertSent;
  }

  @Override
  public void expect(List<DecidedExposure> exposures) {
    progress.expect(exposures);
  }

  @Override
  public void take(LongAlert alert) {
    beginAlert(alert.schema(), alert.alertId());
    flush();
    if (framing.carries(blocks++)) {
      LongAlert whole =
          toMatch
              .map(list -> alert.extendedTo(MatchedAlert.encode(alert.light(), list::matches)))
              .orElse(alert);
      longAlertSent = new CompletableFuture<>();
      sendParts(subscription.longHistories().parts(whole, format.sections(whole)));
    }
  }

  /** Takes one part at a time, as the outbox has room. Nothing else is sent meanwhile. */
  private void sendParts(LongHistories.Parts parts) {
    Futures.listen(
        outbox.room().thenCompose(_ -> sendPart(parts)),
        _ -> {},
        why -> {
          LOG.info("a stream is cut inside a long alert: {}", why.getMessage());
          connection.abort();
        });
  }

  /**
   * A part takes its turn before it is read, since any number of streams may be waiting for one.
   */
  private CompletableFuture<?> sendPart(LongHistories.Parts parts) {
    return parts
        .next()
        .thenAcceptAsync(
            part -> {
              part.filter(_ -> !subscription.isStopped()).ifPresent(this::send);
              if (part.isEmpty()) {
                longAlertSent.complete(null);
              } else if (!subscription.isStopped()) {
                sendParts(parts);
              }
            },
            executor);
  }

  private void beginAlert(AlertSchema itsSchema, long alertId) {
    begin(itsSchema);
    if (!itsSchema.equals(schema)) {
      isAtOtherSchema = true;
      throw new Unavailable("the alert schema changes here");
    }
    if (progress.begin(Ids.exposureOf(alertId)) && framing.hasCheckpoints()) {
      sendProgress(false);
    }
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    beginAlert(alerts.schema(), alerts.alertId(from));
    int end = toMatch.isPresent() ? gather(alerts, from, toMatch.get()) : gather(alerts, from, to);
    count += end - from;
    if (length >= format.blockBytes()) {
      flush();
    } else {
      block.pause();
    }
    return end;
  }

  /** Returns the row after the last that the block takes. */
  private int gather(ChunkBytes alerts, int from, int to) {
    int end = from;
    int added;
    do {
      end++;
      added = alerts.length(from, end) + tagBytes * (end - from);
    } while (end < to && length + added < format.blockBytes());
    if (framing.carries(blocks)) {
      block.add(alerts, from, end, tagBytes);
    }
    length += added;
    return end;
  }

  /** Matches count towards a block, so any number of them is within bounds. */
  private int gather(ChunkBytes alerts, int row, Watchlist watchlist) {
    long counted = alerts.length(row, row + 1) + watchlist.memoryBytes() / MATCHES_DIVISOR;
    if (framing.carries(blocks)) {
      byte[] matched = MatchedAlert.encode(alerts.bytes(row), watchlist::matches);
      block.add(matched, tagBytes);
      counted = framing.stripes() == 1 ? matched.length : counted;
    }
    length += tagBytes + counted;
    return row + 1;
  }

  @Override
  public void completed(long exposureId) {
    flush();
    progress.complete(exposureId);
    sendProgress(false);
  }

  @Override
  public void heartbeat() {
    if (format.hasProgress() && room().isDone()) {
      begin(progress.likelySchema());
      sendProgress(false);
    }
  }

  @Override
  public void ended() {
    begin(progress.likelySchema());
    if (framing.hasCheckpoints()) {
      sendProgress(true);
    }
    send(format.trailer());
    outbox.end();
  }

  @Override
  public void failed(Throwable why) {
    if (isAtOtherSchema) {
      outbox.cutOnceSent();
    } else {
      connection.abort();
    }
  }

  /** Sends the header, and the marks that waited for it, unless that has been done. */
  private void begin(AlertSchema withSchema) {
    if (schema == null) {
      schema = withSchema;
      format = formats.apply(withSchema);
      send(format.header(withSchema));
      heldMarks.forEach(this::send);
      heldMarks.clear();
    }
  }

  private void sendProgress(boolean isLast) {
    if (progress.likelySchema().equals(progress.liveSchema())
        || heldMarks.size() == MAX_HELD_MARKS) {
      begin(progress.likelySchema());
    }
    if (!format.hasProgress()) {
      return;
    }
    if (schema == null) {
      heldMarks.add(progress.mark(isLast));
    } else {
      send(progress.mark(isLast));
    }
  }

  private void flush() {
    if (count == 0) {
      return;
    }
    if (framing.carries(blocks++)) {
      sendBlock();
    }
    count = 0;
    length = 0;
  }

  private void sendBlock() {
    OpenBlock.Body body = block.take();
    List<ByteBuf> slices = body.slices();
    int bytes = slices.stream().mapToInt(ByteBuf::readableBytes).sum();
    Optional<StreamFormat.Frame> frame = format.frame(count, bytes);
    if (frame.isPresent()) {
      slices.addFirst(Unpooled.wrappedBuffer(frame.get().opening()));
      slices.add(Unpooled.wrappedBuffer(frame.get().closing()));
      outbox.add(slices, body.weight());
      return;
    }
    StreamFormat its = format;
    int alerts = count;
    CompletableFuture<byte[]> rendered =
        sender.render(subscription.origin(), () -> its.block(alerts, join(slices, bytes), bytes));
    Futures.whenDone(rendered, () -> slices.forEach(ByteBuf::release));
    outbox.add(rendered, Math.max(body.weight(), (long) format.growth() * bytes));
  }

  static byte[] join(List<ByteBuf> slices, int length) {
    ByteBuffer joined = ByteBuffer.allocate(length);
    slices.forEach(slice -> joined.put(slice.nioBuffer()));
    return joined.array();
  }

  private void send(ProgressMark mark) {
    outbox.addMark(isPadded -> format.progress(mark, isPadded));
  }

  private void send(byte[] bytes) {
    outbox.add(List.of(Unpooled.wrappedBuffer(bytes)), bytes.length);
  }
}
