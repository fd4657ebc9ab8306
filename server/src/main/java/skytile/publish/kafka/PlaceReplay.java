package skytile.publish.kafka;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.chunk.LongAlert;
import skytile.publish.range.Selection;
import skytile.publish.stream.OpenStream;
import skytile.publish.stream.Streams;
import skytile.publish.stream.Subscriber;

/** Does {@link SurveyView#replay} with a stream of light alerts, so that no history is built. */
final class PlaceReplay implements Subscriber {
  private final Predicate<Place> goesOn;
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private PlaceReplay(Predicate<Place> goesOn) {
    this.goesOn = goesOn;
  }

  static void run(Streams streams, Topic topic, Selection.Bounds bounds, Predicate<Place> goesOn)
      throws ExecutionException, InterruptedException {
    Selection selection =
        new Selection(
            bounds, StreamPart.WHOLE, topic.filterOfEveryRelease(streams.columns().get()), false);
    CompletableFuture<OpenStream> opened = streams.openToStay(selection);
    PlaceReplay replay = new PlaceReplay(goesOn);
    try {
      opened.get().deliverTo(replay, ownThread());
      replay.end.get();
    } finally {
      replay.stop();
      var _ = opened.thenAccept(OpenStream::close);
    }
  }

  /** It is never shut down, since a closed stream's last steps give back its chunks. */
  private static Executor ownThread() {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name("kafka-replay").daemon().factory());
  }

  @Override
  public CompletableFuture<?> room() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    for (int row = from; row < to; row++) {
      pass(Place.after(alerts.objectId(row), alerts.alertId(row)));
    }
    return to;
  }

  @Override
  public void take(LongAlert alert) {
    pass(Place.after(alert.objectId(), alert.alertId()));
  }

  @Override
  public void completed(long exposureId) {
    pass(Place.afterExposure(exposureId));
  }

  @Override
  public void ended() {
    end.complete(null);
  }

  @Override
  public void failed(Throwable why) {
    end.completeExceptionally(why);
  }

  private synchronized void pass(Place place) {
    try {
      if (!end.isDone() && !goesOn.test(place)) {
        ended();
      }
    } catch (RuntimeException failure) {
      failed(failure);
    }
  }

  /** Returns once no place is being passed. */
  private synchronized void stop() {
    ended();
  }
}
