package skytile.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.stream.Subscriber;

/** A subscriber that takes one alert at a time, and notes its id and its chunk. */
record Taker(List<Long> alertIds, Consumer<ChunkBytes> chunks) implements Subscriber {
  Taker(List<Long> alertIds) {
    this(alertIds, _ -> {});
  }

  @Override
  public CompletableFuture<?> room() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    alertIds.add(alerts.alertId(from));
    chunks.accept(alerts);
    return from + 1;
  }

  @Override
  public void completed(long exposureId) {}

  @Override
  public void ended() {}

  @Override
  public void failed(Throwable why) {
    throw new AssertionError(why);
  }
}
