package skytile.publish.lookup;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import skytile.alert.LightAlert;
import skytile.filter.Where;
import skytile.owner.StreamPart;
import skytile.publish.chunk.ChunkBytes;
import skytile.publish.lookup.OutburstRanking.Candidate;
import skytile.publish.lookup.OutburstSearch.Ranked;
import skytile.publish.range.Selection;
import skytile.publish.stream.Streams;
import skytile.publish.stream.Subscriber;
import skytile.world.Futures;

/**
 * Ranks the alerts of some exposures, as an ordinary subscriber to their filtered, light stream.
 */
public final class OutburstReplay implements Subscriber {
  /** A flagged or doubtful detection may be a cosmic ray. Recipe 1 gives no confidence. */
  private static final String WORTH_A_LOOK =
      "isPrimary AND outburst > 0.15 AND flags = 0 AND (matchConfidence < 0.9) IS NOT TRUE";

  private final OutburstRanking ranking = new OutburstRanking();
  private final CompletableFuture<Ranked> result = new CompletableFuture<>();
  private final LongPredicate isWithdrawn;
  private final BooleanSupplier isLate;

  private OutburstReplay(LongPredicate isWithdrawn, BooleanSupplier isLate) {
    this.isWithdrawn = isWithdrawn;
    this.isLate = isLate;
  }

  /** The executor runs one task at a time. Cancelling the result closes the stream. */
  public static CompletableFuture<Ranked> run(
      Streams streams,
      Selection.Bounds bounds,
      LongPredicate isWithdrawn,
      BooleanSupplier isLate,
      Executor executor) {
    Selection selection =
        new Selection(bounds, StreamPart.WHOLE, Optional.of(Where.parse(WORTH_A_LOOK)), false);
    OutburstReplay replay = new OutburstReplay(isWithdrawn, isLate);
    Futures.listen(
        streams.open(selection),
        stream -> {
          Futures.whenDone(replay.result, stream::close);
          stream.deliverTo(replay, executor);
        },
        replay::failed);
    return replay.result;
  }

  @Override
  public CompletableFuture<?> room() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public int take(ChunkBytes alerts, int from, int to) {
    for (int row = from; row < to; row++) {
      if (isWithdrawn.test(alerts.alertId(row))) {
        continue;
      }
      byte[] bytes = alerts.bytes(row);
      LightAlert alert = new LightAlert(alerts.schema(), bytes, 0, bytes.length);
      ranking.add(
          new Candidate(alerts.objectId(row), alerts.alertId(row), alert.mjd(), alert.outburst()));
    }
    return to;
  }

  @Override
  public void completed(long exposureId) {
    if (isLate.getAsBoolean()) {
      result.complete(new Ranked(exposureId, ranking.bestFirst()));
    }
  }

  @Override
  public void ended() {
    result.complete(new Ranked(Long.MAX_VALUE, ranking.bestFirst()));
  }

  @Override
  public void failed(Throwable why) {
    result.completeExceptionally(why);
  }
}
