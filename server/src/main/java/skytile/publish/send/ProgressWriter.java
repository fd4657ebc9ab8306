package skytile.publish.send;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import skytile.alert.AlertSchema;
import skytile.exposure.DecidedExposure;
import skytile.publish.range.StreamRange;

/**
 * Queues all of a stream but its alerts: the header, the progress marks and the trailer.
 *
 * <p>A stream carries one schema. One that starts among older exposures keeps its header back until
 * it has an alert to send, so that a reader who resumes after the last old alert that it wants gets
 * the new schema, and is not cut again.
 */
final class ProgressWriter {
  /** A reader that has had this many marks can resume from them. */
  private static final int MAX_HELD_MARKS = 64;

  private final Outbox outbox;
  private final Function<AlertSchema, StreamFormat> formats;
  private final boolean hasCheckpoints;
  private final Supplier<Duration> turns;
  private final BiConsumer<Duration, Runnable> timer;
  private final ProgressTracker progress;
  private final long lastOldId;
  private final List<ProgressMark> heldMarks = new ArrayList<>();
  private StreamFormat format;

  /** Null until the header is sent. */
  private @Nullable AlertSchema schema;

  private boolean followsAlerts;
  private boolean owesCheckpoint;
  private boolean owesMark;
  private boolean awaitsTurn;

  /**
   * Makes one.
   *
   * @param timer runs a task on the stream's executor after a delay, or at once if that is zero
   */
  ProgressWriter(
      Outbox outbox,
      StreamRange start,
      Function<AlertSchema, StreamFormat> formats,
      Framing framing,
      Supplier<Duration> turns,
      BiConsumer<Duration, Runnable> timer) {
    this.outbox = outbox;
    this.formats = formats;
    hasCheckpoints = framing.hasCheckpoints();
    this.turns = turns;
    this.timer = timer;
    progress = new ProgressTracker(start, framing.digestEnding());
    lastOldId = start.lastPublished();
    format = formats.apply(start.schema());
  }

  StreamFormat format() {
    return format;
  }

  void expect(List<DecidedExposure> exposures) {
    progress.expect(exposures);
  }

  /** Notes that an alert follows, and says whether the stream can carry its schema. */
  boolean beginAlert(AlertSchema itsSchema, long exposureId) {
    sendHeader(itsSchema);
    if (!itsSchema.equals(schema)) {
      return false;
    }
    owesCheckpoint |= progress.begin(exposureId) && hasCheckpoints;
    return true;
  }

  /** A checkpoint waits for its block, so that a short exposure takes one write and one padding. */
  void beforeBlock() {
    if (owesCheckpoint) {
      owesCheckpoint = false;
      mark();
    }
    owesMark = false;
    followsAlerts = true;
  }

  /** Whether the stream has yet to pass this exposure, which it may have before a rewind. */
  boolean isNews(long exposureId) {
    return exposureId > progress.mark(false).completeThrough();
  }

  void complete(long exposureId) {
    progress.complete(exposureId);
    owesMark = true;
    // Java's reader holds a block of alerts back until the padding comes.
    if (exposureId > lastOldId && format.hasProgress() && !followsAlerts) {
      markInTurn();
    } else {
      mark();
    }
  }

  /**
   * A mark costs its reader as much as a block of alerts, so a later one stands for earlier ones.
   */
  private void markInTurn() {
    if (!awaitsTurn) {
      awaitsTurn = true;
      timer.accept(
          turns.get(),
          () -> {
            awaitsTurn = false;
            settle();
            outbox.flush();
          });
    }
  }

  void heartbeat() {
    if (format.hasProgress()) {
      sendHeader(progress.likelySchema());
      mark();
    }
  }

  /** Sends any mark that was left for later. */
  void settle() {
    if (owesMark) {
      mark();
    }
  }

  void end() {
    sendHeader(progress.likelySchema());
    settle();
    if (hasCheckpoints) {
      send(progress.mark(true));
    }
    outbox.add(new Unsent.Literal(format.trailer()));
  }

  void mark() {
    owesMark = false;
    followsAlerts = false;
    if (schema == null
        && (progress.likelySchema().equals(progress.liveSchema())
            || heldMarks.size() == MAX_HELD_MARKS)) {
      sendHeader(progress.likelySchema());
    }
    if (format.hasProgress() && schema == null) {
      heldMarks.add(progress.mark(false));
    } else if (format.hasProgress()) {
      send(progress.mark(false));
    }
  }

  /** With the marks that waited for it, unless that has been done. */
  private void sendHeader(AlertSchema withSchema) {
    if (schema == null) {
      schema = withSchema;
      format = formats.apply(withSchema);
      outbox.add(new Unsent.Literal(format.header(withSchema)));
      heldMarks.forEach(this::send);
      heldMarks.clear();
    }
  }

  private void send(ProgressMark mark) {
    outbox.add(new Unsent.Mark(format, mark));
  }
}
