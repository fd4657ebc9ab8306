package skytile.publish.pull;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.exposure.DecidedExposure;
import skytile.owner.AlertKeys;
import skytile.owner.StreamPart;
import skytile.publish.stream.KeySubscriber;
import skytile.publish.stream.OpenStream;
import skytile.world.Bisection;

/** Counts a stream's alerts by exposure and part. */
final class CountPull extends PullBuffer<PartCounts> implements KeySubscriber {
  private static final int EXPOSURE_BYTES = 512;

  /** Any of the parts, as this survey divides its objects. */
  private final CompletableFuture<StreamPart> division;

  private final int[] counts;
  private List<DecidedExposure> expected = List.of();
  private Optional<DecidedExposure> counted = Optional.empty();

  CountPull(OpenStream stream, StreamPart first, PullMemory ahead) {
    super(stream, ahead);
    division = stream.inSurvey(first);
    counts = new int[first.count()];
  }

  @Override
  public synchronized CompletableFuture<?> room() {
    return division.isDone() ? super.room() : division;
  }

  @Override
  public void expect(List<DecidedExposure> exposures) {
    expected = exposures;
  }

  @Override
  public void take(AlertKeys alerts, int from, int to) {
    long exposureId = alerts.exposureId(from);
    int index = Bisection.first(expected.size(), it -> expected.get(it).id() >= exposureId);
    counted = Optional.of(expected.get(index));
    StreamPart parts = division.join();
    for (int row = from; row < to; row++) {
      counts[parts.partOf(alerts.objectIds()[row])]++;
    }
  }

  @Override
  public void completed(long exposureId) {
    counted.ifPresent(
        exposure ->
            add(
                new PartCounts(exposure, Arrays.stream(counts).boxed().toList()),
                EXPOSURE_BYTES + (long) Long.BYTES * counts.length));
    counted = Optional.empty();
    Arrays.fill(counts, 0);
    super.completed(exposureId);
  }
}
