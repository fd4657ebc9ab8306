package skytile.publish.pull;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import skytile.exposure.Ids;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.stream.OpenStream;
import skytile.world.Unavailable;

/**
 * Copies a stream's alerts to the heap, so that a slow caller pins nothing that is shared. Each is
 * counted first. One that finds no room stays with the stream, which may drop it and build it
 * again, until the caller has made room of its own. So nobody waits for another's memory.
 */
final class AlertPull extends PullBuffer<PulledAlert> {
  /** What reads a long alert's parts, or asks for a withheld one. */
  private static final int HANDLE_BYTES = 512;

  /** The stream's next alert, which the caller has been told of. */
  private record Promised(
      long alertId, int length, CompletableFuture<Void> asked, CompletableFuture<byte[]> bytes) {
    CompletableFuture<byte[]> ask() {
      asked.complete(null);
      return bytes;
    }
  }

  private final OpenStream stream;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile @Nullable Promised promised;

  AlertPull(OpenStream stream, PullMemory ahead) {
    super(stream, ahead);
    this.stream = stream;
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    Promised next = promised;
    return next == null ? super.room() : next.asked;
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    int row = from;
    while (row < to && room().isDone() && take(alerts, row)) {
      row++;
    }
    return row;
  }

  private boolean take(ChunkBytes alerts, int row) {
    long objectId = alerts.objectId(row);
    long alertId = alerts.alertId(row);
    int length = alerts.alerts().length(row);
    Promised next = promised;
    if (next != null) {
      requireAsPromised(next.alertId == alertId && next.length == length);
      next.bytes.complete(alerts.bytes(row));
      promised = null;
      return true;
    }
    if (tryAdd(
        PulledAlert.OBJECT_BYTES + length,
        () -> new PulledAlert.InMemory(objectId, alertId, alerts.schema(), alerts.bytes(row)))) {
      return true;
    }
    if (!endBatch()) {
      next = new Promised(alertId, length, new CompletableFuture<>(), new CompletableFuture<>());
      promised = next;
      add(
          new PulledAlert.Withheld(objectId, alertId, alerts.schema(), length, next::ask),
          HANDLE_BYTES);
      breakPromiseIfFailed();
      announce();
    }
    return false;
  }

  @Override
  public void take(LongAlert alert) {
    requireAsPromised(promised == null);
    add(
        new PulledAlert.InParts(
            alert.objectId(),
            alert.alertId(),
            alert.schema(),
            alert.length(),
            stream.longHistories().parts(alert)),
        HANDLE_BYTES + alert.light().length);
    endBatch();
  }

  /** A stream that goes back for an alert must come to that one first. */
  @Override
  public void completed(long exposureId) {
    Promised next = promised;
    requireAsPromised(next == null || exposureId < Ids.exposureOf(next.alertId));
    super.completed(exposureId);
  }

  @Override
  public void failed(Throwable why) {
    failure.complete(why);
    breakPromiseIfFailed();
    super.failed(why);
  }

  /** A caller that woke for each chunk would send an exposure in dozens of answers. */
  @Override
  public void pause() {
    if (!room().isDone()) {
      announce();
    }
  }

  private void breakPromiseIfFailed() {
    Promised next = promised;
    if (next != null && failure.isDone()) {
      next.bytes.completeExceptionally(failure.resultNow());
    }
  }

  private static void requireAsPromised(boolean isSame) {
    if (!isSame) {
      throw new Unavailable("the survey has begun another timeline");
    }
  }
}
