package skytile.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import skytile.publish.stream.ChunkBytes;
import skytile.publish.stream.Subscriber;

/** A subscriber that takes one alert at a time, and notes its id. */
record Taker(List<Long> alertIds) implements Subscriber {
  @Override
  public CompletableFuture<?> room() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    alertIds.add(alerts.alertId(from));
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
